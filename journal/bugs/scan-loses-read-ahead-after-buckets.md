# A scan lost its read-ahead after buckets

**Found by** a model's test of a table that was loaded in key order and then got 1% of random inserts. A full scan took 7 times as long as the same rows in ranges, and 18 times at 8 GB.

**Cause.** The cursor counts each window of a bucket as a finished leaf, but its prefetch counts the bucket as one child. So each bucket moved the prefetch further ahead, until pages were dropped before their use and then fetched one by one.

**Fix.** The first plain leaf after a bucket starts the prefetch from its own fence.

**Test.** `LeavesBetweenBucketsAreReadInBatches`.
