# An instance that could open no snapshot passed its health checks

Found by the takeover tester, a model.

- **Symptom.** A standby instance without a link to its applier, or with a stalled snapshot thread, answered 200. Its reads waited despite `max_standby_lag`.
- **Cause.** Nothing observed the snapshot reader, and a session checked the lag only after it had a snapshot.
- **Fix.** Health checks fail once subscriptions have failed for 5 s, or a probe of the loop has waited that long. A session that waits for a snapshot checks the lag each second.
- **Tests.** `HealthProbeFailsWhileTheApplierStaysUnreachable`, `test_stalled_snapshot_loop_fails_the_health_check_and_max_standby_lag`.
- **Cost.** One task per health check, and a deadline for each such wait on a standby. A link that drops packets silently is noticed only when a request times out or the connection closes.
- **Rejected.** Eviction by `LoopMonitor`: the loop shares mutexes with session threads, so a starved session could cause it after 0.6 s.

The wait of other reads was [fixed later](stalled-snapshot-thread.md).
