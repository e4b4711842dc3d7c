# Very many statements stalled a thread

**Found by** the clients tester, a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The COMMIT of two million INSERTs blocked the other sessions of its thread for 4 to 6 s | Above 128 MiB, the loops that look up and encode the statements did not yield | They check for an interrupt every 64 statements | `RequestOfManyStatementsCanBeInterrupted` |
| A write and 20,000 empty results of a wide table built 2.6 GB of output, and the executor was evicted | Only a row checked the limit of 64 MiB, and a RowDescription had no cost | Each result is checked, and its description is charged | `DescriptionsOfEmptyResultsCountTowardsTheOutputLimit` |

**Cost.** None measured. Copying and freeing such a program still take one step each, of up to about 0.4 s.
