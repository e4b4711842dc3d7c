# `verify` checked nothing newer than a cut-off standby

**Found by** the operations tester, a model: it exited with 0 although every copy of a recent value was damaged.

**Cause.** It used the lowest commit point of all sites, however old.

**Fix.** Every site must reach the highest commit point that was reported at the start. One that makes no progress for `--timeout` is skipped; the others are compared, and the command fails.
It also fails if it had to skip an index.

**Test.** `test_verify_checks_current_data_beside_a_stale_standby` and `FailsIfASiteStaysBehind`. Two unit tests expected success with a site that never advanced; their other site now advances only after the start.

**Cost.** `verify` waits for a lagging site.
