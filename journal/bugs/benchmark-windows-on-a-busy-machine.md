# Short benchmark cases measured nothing on a busy machine

| | |
|---|---|
| Found by | Repeating `tests/bench/test_suite.py` with four clusters on four cores and much steal time: 5 of 10 runs failed |
| Symptom | `pgbench finished no transaction of updates after the warm-up`, and `max() arg is an empty sequence` in `standby-scans` |
| Cause | The measured 3 s began when the script started pgbench, whose own timer starts only after its first connection, once over 2 s later. Opening the other connections took up to all of its run. A scanning session could likewise connect after the end of the load |
| Fix | Without a warm-up, every transaction of pgbench counts. A scanning session scans at least once. The test uses 8 connections |
| Limit | pgbench must still open two connections for each instance within 3 s |
