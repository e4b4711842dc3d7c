# A read waited for a stalled snapshot thread

| | |
|---|---|
| Found by | The takeover tester, a model |
| Symptom | The instance failed its health checks, but a read waited until `statement_timeout` or a cancellation |
| Cause | The snapshot loop runs the timeouts of its own requests |
| Fix | A session that waits for a snapshot, pages, values or an SCN probes that loop each second. After two consecutive probes that find it stalled for 5 s, the statement fails with 57P03 |
| Test | `test_read_fails_while_the_snapshot_loop_is_stalled`. Under its earlier load the read shared a registered snapshot and succeeded, so it now has none |
| Cost | Each such wait has a deadline in its thread's scheduler. This was not timed |

Rejected: a fixed timeout on the session's thread, because the fetch of a large value may take any time while bytes arrive.
