# An online schema change got 40001

| | |
|---|---|
| Found by | The tester of the SQL of 0.5.0, a model |
| Symptom | A build that waited over 10 s for a large transaction was aborted. So was one whose table was dropped or truncated |
| Cause | The collector took 10 s without progress for a dead session. The session reported every abort as 40001 |
| Fix | The session clears the collector's mark every 2 s with a request of its own. After an abort, the statement starts again |
| Tests | `test_a_schema_change_outlasts_a_long_transaction` and `test_a_schema_change_runs_again_after_truncate_or_drop` failed on 0.5.0 |
| Cost | One small commit per 2 s, and a new action in the program format |

Rejected: making the abort read the pages of the next step. It would wait too, but then race with that step, and block the collector meanwhile.
