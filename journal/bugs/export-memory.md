# The automatic export took gigabytes for transactions that it did not export

**Found by** the core tester, a model: after a kept COPY of 59 MB, the storage process needed 1.9 GiB to export one row.

**Cause.** Every transaction after the checkpoint was assembled from its parts and decoded, only to find table definitions.

**Fix.** Only exported transactions and schema changes are assembled, by reading their parts again. Of a kept schema change, only the catalog rows are decoded.

**Test.** `test_dump_does_not_decode_the_transactions_that_it_passes`.

**Cost.** The parts of an exported transaction are read twice. Such a transaction is still decoded in memory as a whole.
