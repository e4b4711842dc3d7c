# Missing and misattributed flushes

**Found by** reviews of the assumptions about the kernel, by models. Neither was reproduced on a failing disk.

**Cause.** Only the parent of a new data directory was flushed. And threads shared one descriptor of the redo file, although Linux reports a failed writeback once per descriptor.

**Fix.** Every ancestor on the same file system is flushed. Each thread that flushes appends has its own descriptor, as has hole punching. A new process drops the cached pages of its files, which
after a failed writeback are clean but not stored.

**Tests.** `DirectoryTest`. Dropping the cache has no test.

**Cost.** Up to 18 more descriptors per redo file. The hanging name server, which the same review names, is not addressed here.

**Still open: a hanging name lookup blocks commits after a failover.** `test_failover_completes_while_lookups_of_the_failed_site_hang` shows that with a mock `getaddrinfo`, as an expected failure.
It is enough that only the failed site's name hangs. Site b is promoted and gets its lease, but for the test's 6 s it refuses commits with 57P03, because its synchronous standby is unreachable.
By reading, the lookup of c waits behind that of a on Asio's one resolver thread. With the same names and no hang, b commits. IP addresses bypass the resolver.
