# A pipelined block exceeded its statement_timeout

| | |
|---|---|
| Found by | The tester of the latest fixes, a model |
| Symptom | `BEGIN`, 100,000 distinct UPDATEs and `COMMIT` before one Sync got 57014 after 6 s, with a timeout of 100 ms |
| Cause | The statements share a timeout only if their `COMMIT` is in the same round trip, which the session learned last |
| Fix | Once the time is used up, it scans the remaining messages for that `COMMIT`, without parsing them. The error leaves the block failed, as in PostgreSQL, so that a driver rolls back and forgets the skipped Parse messages |
| Tests | `SharedTimeoutTest` and `test_pipelined_block_ends_at_its_statement_timeout` |
| Cost | One scan of the round trip for a block that outlasts its timeout |

The first version ended the search at a Bind of an unknown statement. Its test failed in 3 of 50 runs, when the timeout had ended that statement's Parse.

Statements that run on a snapshot, as after `ROLLBACK TO`, still have a timeout each.
