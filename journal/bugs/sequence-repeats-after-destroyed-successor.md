# A paused primary repeated the sequence values of its destroyed successor

**Found by** a model's independent test of the [fixes for a new etcd cluster](sequence-repeats-after-forced-cut.md).

**Trigger.** Site a is paused, b takes over and issues values, and b and c are destroyed with the majority of etcd. Site a resumes, writes its record to a new etcd cluster, and seeds the others.
It then issued 1, 2, 3 again, and a later forced failover could repeat the branch of a lost one.

**Cause.** Only a promotion began a branch, and site a continued its epoch without one.

**Fix.** Whoever fills an empty store first asks whether the primary may have had a successor (`may_have_lost_successor`). If so, the store gets the next version of the record, with a child branch in the primary's slot and an unknown last generation.
The lost history cannot contain that slot, because a promotion of the primary would have reached it. No commit can precede this record, since the primary has neither a grantor nor a lease in the store.

| Option | Why not |
|---|---|
| Mark only the later forced promotions | The resumed primary itself repeats values |
| Begin a branch whenever the store is empty | A mere loss of etcd would shrink every sequence, and exhaust the small ones |
| Refuse `seed` until the operator accepts a loss | It misses the order in which etcd is founded first |

**My first version dropped acknowledged commits.** It also began the branch while a site was unreachable. A tester, a model, let b and c return with intact disks: the new version of the record was a fork of theirs,
and the serving site a superseded it, where it had adopted their record before. So the branch now requires that every site answers (`NewStoreGetsTheUnchangedRecordWhileASiteIsUnreachable`).
With an unreachable site the values could still repeat, until [an empty store waited for that site](outdated-primary-on-a-new-etcd.md). **Open:** by reading, the same fork remains if two sites answer with empty disks and later get their original disks back; the seeds would cause it anyway.

**Cost.** A loss of etcd together with a lost site and a restart of the standby's storage makes the sequences jump. A restore of such a database takes that branch for every SCN.

**Tests.** `test_paused_primary_skips_the_values_of_its_destroyed_successor` and `SuccessorMayBeLostUnlessTheGrantorOrEverySiteHasKeptItsState`.
