# Bug 1.10: commits before the reported loss time were lost

| | |
|---|---|
| Found by | The histories tester, a model |
| Symptom | A forced failover just after an instance had joined again lost commits that were acknowledged up to 15 ms before the exact loss time |
| Cause | An evicted instance keeps its write lease. It dated its first heartbeat with the present time, before its clock had passed the commits of the other members |
| Fix | Until all members are ready, frames repeat the time of their predecessor. A heartbeat with the present time follows as soon as they are, so an idle stream's time stays within 0.6 s |
| Test | The simulator now compares the time of every shipped frame with the acknowledged commits, in every run. `LagTest.FrameTimesOfARejoiningInstanceCoverTheAcknowledgedCommits` failed that check in 8 of 8 seeds without the fix |
| Cost | At most one more heartbeat per stream after a membership change or a large record |

The simulator had checked only the frame that a forced promotion happened to cut at, which is why its runs missed this.
