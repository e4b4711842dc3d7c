# Locks ended before their commit, or outlived their transaction

**Found by** a model's independent test of 0.7.0. The second row comes from reading, during the fix.

| Symptom | Cause | Fix |
|---|---|---|
| The next holder of a lock saw none of the 100,000 rows of the previous one | The program released its locks at its end, and a sliced run builds its record afterwards | The writer releases them in the step that commits |
| A large commit could succeed after it had lost its locks, or while another transaction held a lock that it had only checked | The same gap | That step repeats the check. A commit that must wait keeps its grants during its next run, so it is not starved |
| The same after 100,000 written rows, which a model's test of this fix found | Beyond that number a run kept only the locks that had a conflict at once. That suffices only for written rows | Locking clauses have their own 100,000, and then check their whole table |
| A transaction committed after another one had changed its locked row | The coordinator moved and returned with a released lock of the same owner, and any lock satisfied `COMMIT` | Locks have a generation, which the session changes whenever it has none |
| Queue rows stayed locked after `ROLLBACK` | The release was sent once, and was refused or reached a temporary coordinator | An unconfirmed release goes to all writers over their own links. A message is lost there only together with the membership |
| 80 transactions with 90,000 shared locks each ended together, and their instance was evicted | Each release searched the holders of each row, in one task | A large release marks its claims as void. Lookups and a background sweep remove them |

**Cost.** 4 bytes in each program. A sliced commit checks its rows twice while any lock exists, and loses its run if the second check fails.

| Rejected option | Objection |
|---|---|
| Let a sliced commit claim its rows | Above 100,000 rows it would lock the whole table against payments |
| One coordinator for a whole membership | An instance without a write lease would stop all locking transactions |
| Repeat the release until it succeeds | An origin without a lease refuses it for as long as that lasts |
| Only count the work of a release | Payments would still wait behind all 80 |

**Tests.** `SlicedCommitTest`, `test_waiter_sees_the_commit_of_a_large_lock_holder`, `LockOfAnotherCoordinatorIsNotReplacedByAnOutdatedOne`, `LocksEndAlthoughTheirRelease*` and
`LargeReleaseTakesEffectAtOnceAndKeepsOtherAndLaterClaims`. The last one checks the results of a large release, not its time.
