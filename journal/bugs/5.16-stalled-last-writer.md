# Bug 5.16: commits that a stalled writer holds

| | |
|---|---|
| Found by | A review of the limits that had entered the manual after failing runs, by a model |
| Symptom | If the writer of a site's last instance stalled and no standby took over, its commits got no answer |
| Cause | Storage evicts nobody when all members have stalled. While the role lasts, the log cannot refuse a program, because the writer may still commit it |
| Fix | If the writer still holds programs 0.6 s into an outage, the instance leaves the site. They then get 57P03, about 4 s after the stall began |
| Test | `CommitPathTest.CommitThatTheOnlyWriterHoldsDuringAStallIsRefused` failed without the fix |
| Cost | The instance joins again 1 s after the stall has ended |

A stalled log thread and the takeover after 6 s were [fixed later](5.16-stalled-log-and-takeover.md).
