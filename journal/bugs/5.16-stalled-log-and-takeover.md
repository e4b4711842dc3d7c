# Bug 5.16: a stalled log thread, and the takeover from a stalled last instance

Both were left open by [the first fix](5.16-stalled-last-writer.md), whose finder was a model.

| | Commits and reads | Takeover |
|---|---|---|
| Symptom | They got no answer until the log thread resumed. Reads hung too, once the membership lease that the thread knew had ended | It began after about 6 s |
| Cause | Only that thread held the callbacks | The standby took a member with an expired lease for one that cannot reach etcd, and gave it five lease durations |
| Fix | `CallbackRegistry` lets the agent's thread fail them: at the eviction, or after 1.5 s on the last instance. New requests are refused until the log has ended that role, so an abandoned program cannot follow the next one of its session | A stalled member releases its lease after the expiry. The log's own window ended at the same time, so the release needs no answer from it |
| Tests | `test_commit_is_answered_while_the_log_loop_is_stalled`, `StalledLogTest` | `StalledPrimaryTest` |
| Cost | Two more mutex acquisitions and a hash table entry per commit; not measured. A last instance whose log stalls for 1.5 s leaves and joins again, which closes its sessions | A stall of about 2 s on every instance now causes a failover, as a pause of 1.2 s always did |

Releasing the lease as soon as the stall is detected was rejected. Sessions pass the read gate without the log thread, and a stall of 0.7 s would cause a failover.

The simulator's progress check allowed 6.5 s for this takeover, and now allows the usual 2 s. That found nothing in 600 seeds. In 150 seeds of
`CommitsResumeInTimeAfterAStallOfTheLastInstance`, the first commit came after 1.61 to 1.87 s.
