# Under a write load, relocating small values increased the stored size

**Found by** the tester of recent fixes, a model.

**Symptom.** Half of 200 MiB of 300-byte values were deleted while clients wrote 3 to 10 MB/s of other redo. On a busy machine, the stored size rose from 224 to 544 MiB. Its bound is 214 MiB.

**Cause.** The plan estimates the density of the copies from `relocation_rate`. Above 3 GiB of free space, a scan moved only 64 rows per round trip, which is 19 KB of these values instead of 256 KiB.
So it copied half-live segments into segments that were 15 to 30% live.

**Fix.** A scan commits as many concurrent batches of small values as fit in 256 KiB, up to 16. The same load now settles at 192 MiB.
Planning with the lower rate was not tried: it would only skip the relocation, and leave the size above the bound.

**Test.** `RelocationOfSmallValuesAmongOtherRedoFreesSpace`. Without the fix, the client writes twice as many bytes as the scan copies.

**Cost.** A relocation of small values has up to 1,024 rows in flight instead of 64, within the same rate limit.
The plan still assumes `relocation_rate`, which a scan cannot reach with a round trip above 8 ms. That is an [open lead](../open-leads.md).

**A wrong premise of the test.** It failed at seed 10, and at seed 3 once retention holds had shifted the schedule. Holds, the scan's pauses and the batch count
(4, 16 and 32 all failed) were wrong guesses. The simulator draws writer limits of 0 to 2,048 units of work, so the batches ran in slices;
a server always has 8,192. The test now uses the server's limits, with the same workload and assertion. Twelve seeds pass, 10 and 12 among them, and 3 of 3 fail without the fix.

**Still failing with rare seeds.** Seeds 288 and 303 of about 340 failed. In both, steps of one scan took up to 100 and 220 ms while the client kept committing, so its redo exceeded the copies.
A variant of the test that left out the time between two scans failed in the same way, and was dropped. A trace of each step later showed two causes, both in the simulation's settings:

| Seed | Cause |
|---|---|
| 303 | The test's reference horizon of 4,096 SCNs lasts 500 ms, so one step of the idle clock exceeds it. A batch in flight was refused with `kValuesExpired`, and the collector waited for its next interval. A server's horizon lasts 28 s |
| 288 | No step failed. Like 303, the seed stalls one loop iteration in 100 for up to 20 ms, and the scan sleeps again for as long as a selection took. The seed passes without those stalls, which also changes its other draws |

Neither the product nor the test was changed.
