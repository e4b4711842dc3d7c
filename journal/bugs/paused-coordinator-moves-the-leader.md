# A coordinator that resumed from a pause moved the etcd leader

**Found by** the takeover tester, a model.

**Symptom.** After 3 of 4 pauses of 1.5 s, the primary's coordinator moved the healthy leader to the distant site, where it stayed for up to 5 s.

**Cause.** The time since etcd's last answer included the process's own pause, and counted as a timeout of the leader. A poll of the standby that timed out during the pause had the same effect, because it removed that site from the candidates.

**Fix.** `StoreLeaderController` measures the downtime with a `FailureDetector`. After a pause above 0.7 s, it waits for a new poll of every site.

**Tests.** `PauseOfTheCoordinatorMovesNoLeader` and `PollThatTimesOutDuringAPauseMovesNoLeader` fail without it.

**Not changed.** The health report, `status` and `has_store_majority` include pauses too. They ask whether the instance's lease or snapshot is current, which a pause does end, and the next answer corrects them.

**Cost.** After such a pause, a slow leader moves up to 1 s later if a site is unreachable.
