# A bulk UPDATE of large values still ended snapshots

**Found by** the client tester, a model, without any fault. An UPDATE that appended to values in overflow pages gave 72000 to open transactions on all sites.

**Cause.** The UPDATE reuses freed pages. A format of an uncached page reads nothing, so its predecessor was queued for the version files only when the new page was written. If the history had wrapped by then,
nothing led to the predecessor any more, and the write destroyed it.

**Fix.** The format itself queues the predecessor, which also keeps its history entry until the copy exists.

**Tests.** `UncachedFormatTest`.

**Cost.** While a long snapshot is open, each format of an uncached page costs one more page read, also if that page was unused. This was not timed.
