# A read waits for a stalled snapshot thread

Found by the takeover tester, a model. The snapshot loop runs the timeouts of its own requests. While it is stalled, the instance
[fails its health checks](bug-healthy-instance-without-snapshots.md), but a read waits until `statement_timeout` or a cancellation,
unless `max_standby_lag` ends its wait for a snapshot.

A fix needs a timeout on the session's thread for each wait in `transaction_snapshot.cc`. It has not been attempted.
The test is `test_read_fails_while_the_snapshot_loop_is_stalled`.
