# One stall of the collector could fill a disk

**Found by** `test_absent_standby_does_not_fill_primary_disk`, which reached the reserve once at a load average above 120. That run's logs are gone, so the cause comes from the code and from a simulation.

**Cause.** The test's redo consists of large values, whose segments storage deletes only after a release by the collector. The collector paused for 20 times the duration of its last read of the counters, and held its
pending release meanwhile. That duration includes every stall, so one of 2 s meant 40 s without a release, even if the disk became nearly full. The test's volume has room for a few seconds of its redo.

**Fix.** The collector checks the free space and sends a pending release at every interval. Only the next read waits, and for twice the duration while space is short.

**Test.** `AStalledExaminationDelaysNoReleaseOnceTheDiskIsNearlyFull`.

**Cost.** Below 3 GiB of free space, reading the counters may take half of the collector's time instead of a twentieth.

The failure of that test and of scenario 19 in the same second was a lapse of write leases in two clusters, which recycling cannot cause. The test wrote 1.7 GiB of site b's redo to the shared disk, and now keeps it in memory.
