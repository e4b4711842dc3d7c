# A COPY of ascending keys locked a whole bucket

**Found by** a model that tested large databases.

**Symptom.** In a table that was filled in random order, updates of rows up to 1,500 rows away waited for a `COPY` whose keys ascended in one gap.

**Cause.** `isolate_key_gap` did nothing for the head of a bucket. So the sliced run locked the head, and the row pages that its flushes merged.

**Fix.** The separate transaction before a bulk insert divides the bucket around the gap, as a flush does for ascending keys. It does so only if the second key follows the first in the same gap.
Otherwise each batch of a scattered load would divide a bucket. A separate transaction now also requests its missing pages together.

**Tests.** `AscendingBulkInsertLocksNoRowOfItsBucket` and `test_ascending_copy_locks_no_other_row_of_a_table_with_random_keys`.

**Cost.** One short transaction of up to about 190 pages before such a load.

**Still open.** An `INSERT` that the session cannot precompute, and a `COPY` without its key columns, do not know their second key in time.
