# Segments that received relocated values were never freed

**Found by** `test_absent_standby_does_not_fill_primary_disk` in CI. On one core it failed in the same way, and an idle machine came within 137 MiB of the reserve.

**Symptom.** Commits got "the primary's disk is full", although rows referenced only a few percent of the stored segments.

**Cause.** The [fix of the endless relocation](4.7-endless-relocation.md) selects a segment that received copies only once it is sparser than it was then. But that measurement included the
redo of clients. Copies among short-lived values were so sparse from the start that their segments were never selected again. A slower machine relocates for a larger share of the time, and so lost more segments.

A relocation also moved only 64 rows per round trip to the standby, which concurrent clients can exceed.

**Fix.** The density of the copies is at least what they would have with only their own records and padding. Below 3 GiB of free space, a relocation commits 16 batches concurrently and reads rows without pauses.

**Tests.** `CopiesAmongUnreferencedValuesAreRelocatedAgain` and `RelocationCommitsConcurrentlyOnceTheDiskIsNearlyFull`. With two instances the first one passed without the fix, so it has one.

**Cost.** Values among short-lived redo are relocated repeatedly, as before that fix. On a nearly full disk, a relocation appends up to 4 MiB at once instead of 256 KiB, within the same rate limit, and may use a whole core.

In one seed of `LaggingAsynchronousStandbyDelaysNoRecovery`, the faster relocation put site c beyond a retention limit of 4 MiB, and the operator's seed ended the lag that the test requires.
The operator now waits until the delay has ended. The limits and assertions are unchanged.
