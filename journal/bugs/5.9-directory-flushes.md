# Missing and misattributed flushes

**Found by** reviews of the assumptions about the kernel, by models. Neither was reproduced on a failing disk.

**Cause.** Only the parent of a new data directory was flushed. And threads shared one descriptor of the redo file, although Linux reports a failed writeback once per descriptor.

**Fix.** Every ancestor on the same file system is flushed. Each thread that flushes appends has its own descriptor, as has hole punching. A new process drops the cached pages of its files, which
after a failed writeback are clean but not stored.

**Tests.** `DirectoryTest`. Dropping the cache has no test.

**Cost.** Up to 18 more descriptors per redo file. The same review named the [hanging name server](5.9-hanging-name-lookup.md).
