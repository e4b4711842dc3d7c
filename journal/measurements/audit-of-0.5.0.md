# Audit of release 0.5.0

A model that had written none of the code read the changes since 0.4.0 against `docs/guarantees.md` and `docs/backup.md`, tried directed counterexamples, reviewed the
changed tests, and recorded histories on real processes. It observed no lost commit and no wrong answer. It found two ways to stop or disturb commits.

## Defects

| Defect | Evidence | Fix and regression test |
|---|---|---|
| A stall of 1 s replaced the primary, which 0.4.0 survives | [3 of 6 stalls, against 0 of 6](takeover-delays.md#the-overlap-was-reverted) | The overlap with the clock margin is reverted; `StallOfThePrimaryCausesNoFailoverWithinTheClockMargin` |
| If the primary failed during the automatic return of the standby, no site took over unless the returning one was already ahead | It was documented; 1 of 8 directed kills ended in a restart instead of a takeover | That site copies the previous standby's tails; `ReturningStandbyTakesOverOnlyWithAllRedoOfThePreviousOne` |
| The manual said that every revealed commit is on two disks. A promoted standby also shows commits that the old primary never flushed | 7 forced promotions dropped 106 commits that reads had shown and no writer had seen succeed. All were inside the loss report, and `rejoin` exported all | The manual says so |
| The manual said that every error that depends on data must recur at COMMIT after `ROLLBACK TO`. An index entry that is too large need not | A directed case | The manual says so |

**Suspected, and refuted.** `find_acknowledged_vector` keeps the durable vector of a former primary at a forced promotion, also while an old disk is catching up.
A comment said that dependency vectors omit what was protected, so a record could have been kept without its dependency. The comment was wrong: a page from a data file
depends on every stream up to its SCN. `OldDiskOfThePreviousPrimaryIsConsistentAfterAnUnevenCatchUp` makes such a cut.

## Attempts that found nothing

Unless a row says otherwise, the attempt was by reading, and the histories below exercised the mechanism.

| Attempt | Why it fails |
|---|---|
| An old primary disk hides behind frames that were shipped early | The primary copies them, and any other site that is ahead still proves an old disk |
| A change of the standby leaves early frames on the previous one | The drain covers every version up to that of the change |
| A returning standby takes over with an old disk, or beside an old disk of the previous standby | Both need a verification that is kept only in memory |
| A program runs on its origin and is then forwarded before its values are accepted | Each dispatch checks the acceptance again |
| The successor of an applier skips a page version inside a combined change | Only the first change of a list can be combined, and its SCN then differs from the list's first SCN |
| A restore to an SCN just after an epoch's last commit keeps a void record | The restored record keeps the original cuts. The histories restored to such SCNs |
| Write skew through a rolled-back read, a caught error or an absent index entry; DDL during an open transaction | 40001 or a serializable result in 12 cases on real processes |
| A precomputed insert and its `ON CONFLICT` update generate the same UUID; `COPY` stores other UUIDs than the client saw | No duplicate and no difference on real processes, with 400,000 values |

## Histories

The recorder and checker were written for this audit, and share only the start of clusters with the tests. 24 writers committed transfers with values of up to 600 KB, random
UUIDs, and contended unique keys inside savepoints. 17 readers held snapshots for up to 14 s, two sessions built indexes and added columns, and a backup followed with expiry.
Up to four faults overlapped: kills, pauses, cut links, unflushed and torn writes, old and empty disks, and role commands, in odd seeds also forced promotions.

The checker requires each snapshot and each restore to hold exactly the commits up to its SCN. It also checks real-time order, `max_standby_lag`, indexes against their tables, loss
reports and exports. It reported a removed row and a changed SCN that were injected into one record.

| Seed | Variant | Epochs | Commits | Snapshots |
|---|---|---|---|---|
| 1 | 10 writers, before both fixes | 13 | 4,802 | 431 |
| 3; 4 | After the revert | 22; 15 | 11,134; 18,109 | 570; 709 |
| 5 | Only forced promotions after reads of unflushed commits | 15 | 3,369 | 198 |
| 8 | A cache of 8 MiB | 17 | 11,622 | 376 |
| 11; 12 | | 23; 17 | 8,054; 13,136 | 404; 501 |
| 14 | Only old disks on a site that was just promoted | 6 | 1,728 | 88 |

None had a violation, and each ended with four restores. A first run of seed 12 stopped before its check: a site was killed 0.3 s after its promotion, before any standby had caught up, and returned with an old disk.
It correctly stayed closed, but `status` names no command for that state, so the script waited. The runbook for two old disks applies, and the manual now lists the case. Seed 14 followed that runbook twice and lost no commit.

Other work overloaded the machine, so the recorded rates were about 30 to 110 commits/s, beside 600 unrecorded payments/s. The histories cover neither 60,000 payments/s, separate machines
nor maximum availability, and the audit did not count relocations.

## Changed tests

| Change | Verdict |
|---|---|
| `WriteLeaseOnASlowClock...` compared the old lease with the first new one instead of the cut | Looser, and the original failed. Restored with the revert |
| `is_complete_since` waits for the standby's return | Stricter at the end of a run, but the timed checks no longer ran between a failover and that return. Restored, except for a check during which the standby changes |
| `RejoiningFencesEarlierIncarnation...` uses the granted lease instead of 290 ms | As strict, and a new test covers the clock margin |
| `test_overload_causes_no_eviction_or_failover` uses one core | Stricter: it now verifies the overload factor |
| `depose_primary` blocks the automatic export | As strict: its callers still need the command |
| `test_lost_primary_storage` waits for site a | As strict: the roles are the same, and no command assigns them any more |
| `OldPrimaryIsSelected...` expects an export | As strict; `NothingIsTruncatedUntilTheExportSucceeds` requires the progress without an operator |
| `StatusReportsCommitsThatWaitForAStalledApplier` waits instead of sampling at 3 s | As strict: the same deadline, and it also needs a commit |
| The early shipping scripts write no pages | A precondition, with no assertion changed. Without it only `ForcedPromotionVoidsAnUnfinishedCopy` fails, in an expectation of its script |
| A read at a void SCN belongs to the dropping epoch; no seed of an isolated survivor; the load stops after three failed seeds | As strict: the first applies only to promotions that accept loss, and the time limit without load is unchanged |
| Two `ProtectionTrackerTest` cases add the primary's flush | As strict; `EachStreamNeedsBothSites` is new |
| `LateOriginDelaysOnlyItsOwnPayments` allows 1 s instead of 2.5 s | Stricter |
| Unsupported statements, format numbers, the doubled page SCN log, and changed signatures | They follow new behavior |
