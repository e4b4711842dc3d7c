# `maintenance begin` was refused during a move of etcd's leader

| | |
|---|---|
| Found by | Repeating `begin` and `end` on four overloaded cores: 3 of 132 `begin` commands failed |
| Symptom | `etcd would have no majority without site b: 1 of its 3 members would vote`, with all members running |
| Cause | Each change of the synchronous standby moves etcd's leader, and meanwhile a member reports no leader. The command decided on one probe, so one that followed another role change could meet that moment |
| Fix | It repeats the probe for up to 5 s |
| Test | `RoleCommandsTest.MaintenanceWaitsForAnElectionButNeedsAMajorityWithoutTheSite` |
| Cost | A justified refusal takes 5 s |
