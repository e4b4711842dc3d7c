# A pipelined block exceeds its statement_timeout

**Open.** Found by the tester of the latest fixes, a model. `BEGIN`, 100,000 distinct UPDATEs and `COMMIT` before one Sync got 57014 after 6 s, with a timeout of 100 ms.

**Cause.** The statements share a timeout only if their `COMMIT` is in the same round trip, which the session learns last.

**Test.** `test_pipelined_block_ends_at_its_statement_timeout` is expected to fail.
