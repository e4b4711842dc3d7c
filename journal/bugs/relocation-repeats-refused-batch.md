# A relocation on a full disk repeated a refused batch forever

**Found by** the simulator: `RelocationFreesAFullDisk` failed with seed 6.

**Symptom.** The disk stayed full of sparse segments. Every step of the scan failed with `needed_size=123986 usable_size=65536`.

**Cause.** The plan took all of the usable space (128 KiB) for live values. The first batch began a new segment, which took 64 KiB, so the second was refused.
A failed step is repeated unchanged, and no other scan starts while one exists.

**Fix.** A plan takes at most half of the usable space. A scan whose selected values exceed the usable space ends without excluding its segments, so a smaller one follows.

**Test.** `RelocationFreesAFullDisk`, unchanged.

**Cost.** Below `reserved_disk_size`, the first scans are up to half as large.
The collector does not know the usable space of the synchronous standby, so a batch that only the standby lacks space for is still repeated.
`RelocationFreesTheFullDiskOfTheSynchronousStandby` is the expected failure.
