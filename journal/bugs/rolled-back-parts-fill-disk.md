# A refused transaction left the disk full

**Found by** a tester, a model, once: after a refused UPDATE of 480 MiB the standby stayed full, also after DROP TABLE. Cancelling an UPDATE of 100 MB reproduced the leak on all sites.

**Cause.** The parts of a transaction fill spare extents, which no site deletes because the next large transaction may be writing to them. After a rollback no table owned them, and on a full disk no next transaction could run.

**Fix.** The collector commits a program that moves unchanged spare extents to the free list, which is admitted on a full disk. It writes the page that a running transaction locks before it takes an extent, so it frees none that is in use.

Admission also ignored the output that a forwarded transaction writes to its receipt; a tester saw sixteen results of 60 MB take 1.2 GB. A sliced run now counts it. Those segments are deleted like any others with unreferenced values.

**Tests.** `test_pages_of_a_cancelled_transaction_are_deleted`, `FreedSpareExtentsAreDeletableAndReused` and `OutputOfAForwardedTransactionCountsAgainstTheUsableDiskSize`.

**Cost.** A new kind of program between instances. The collector may wait for a large transaction that is writing its parts. Up to three spare extents of 1 MiB remain per thread.
