# A restart of the standby's storage during an etcd outage stopped the primary

**Found by** a tester, a model.

**Symptom.** With two etcd members down, the standby's storage restarted. The primary reached it again, and refused all commits and reads until etcd returned.

**Cause.** Only the storage process that the record names grants the write lease, and naming another one took a write to etcd.

**Fix.** The instances of the other sites can rule out a promotion from their memory, and the primary then confirms the new process itself. The [control README](../../src/cluster/control/README.md#restarted-grantor) has the rule and its argument.
It needs cluster version 7; an agent that does not know the request prevents the confirmation.

**Rejected.**

- Trusting the standby's disk. A copy from just before a fence has the same redo and no sign of that fence.
- Asking only the storage of the third site. It need not learn of a promotion of the standby. It also stores its own promotion only after etcd has, and by then a statement that the standby is off is already accepted.

**What cannot be made safe.** Let all of `b` restart. In one history nothing else happened, and etcd is down. In another, `a` was cut off from etcd, `b` was promoted, acknowledged a commit that `c` never heard of, and returned with an old disk.
Every process that `a` can ask has the same state in both, so resuming in the first means a second primary in the second. An unreachable instance of `c` is alike: it may have been promoted with `--storage-off b`.
Only a rule that every promotion reaches a third site would separate them, and the loss of that site would then prevent the failover. `CommitsResumeAfterARestartOfTheWholeStandby` is the expected failure.
The same wait follows if all instances of the primary restart before one has confirmed the process, because none remembers a grant.

**Tests.** `RestartedStandbyGrantsWithoutTheStore`, `RestartedStandbyIsNotConfirmedAfterAPromotion`, `test_commits_resume_after_a_standby_restart_in_an_etcd_outage` and the random fault `restart-standby-without-store`.
