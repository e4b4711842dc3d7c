# Simulating stale state, reports and lasting faults

## Problem

Release 0.3.0 had passed several hundred thousand simulator seeds. An audit then found four directed sequences that lost acknowledged
commits without a report, and a read that went backwards. More seeds would have found none of them:

| Failure | Why the simulator missed it |
|---|---|
| A read goes backwards during a promotion | The faults occurred, but the check compared snapshots only within one process and one session generation |
| The old city deposes the promoted site | A city was lost only when all sites were current, so no two forced promotions started from the same record |
| An old etcd member outvotes the record | The store was one map, which could not lose a write |
| The oldest disk is promoted | Only one disk at a time was old |
| A storage restart reverts a forced promotion | No other fault ran between the promotion and the city's return, which had all links up |
| Wrong lag behind a deposed primary | The lag check skipped every read in an epoch that a forced promotion ended |
| Reused SCNs, missing exports | Lost commits were exempt from the uniqueness check, and the simulated operator exported nothing |
| Stalled loops, cut links, false readiness | Progress was required only after the faults had ended |

The fault model had been written from the assumptions in the manual, so it tested the code only where its author had thought about it.
The simulator also had its own executor, and GoogleTest expectations inside scripts ran in a child process and could not fail a test.

## Choices

- **Directed sequences with random branches**, among the independent faults. The second row needs about six steps in order, each longer
  than a typical fault. No attempt was made to reach it with longer independent faults alone.
- **Epochs identified by the order in which they really opened**, observed in requests to storage. Epoch numbers repeat across forks.
- **Real SQL.** Without subqueries a payment row cannot store the account versions that it made, which had ordered the payments with an unknown
  outcome. Each account now has a text column with its latest attempts. A fixed ring of 310 entries overflowed under a slow disk and gave a false
  alarm, so the column keeps everything from the last acknowledged version on. The ring's nested `substr` expression also put 27% of a profile
  into the SQL parser; prepending to the column needs a much flatter expression.
- **An old store member does not vote.** At first it voted in half of the seeds. An isolated primary then regained its lease from the
  rolled-back store, and a standby behind it served old data. The role rules do not prevent that; the code that starts etcd does, and it is not simulated.
  The voting member remains as a mutation, which seed 27 detects.

A seed took 0.48 s of CPU before (60 seeds) and 0.79 s after (2,000 seeds), both on a loaded machine. 100,000 seeds cost about 22 CPU-hours.
All 12 mutations are detected within the first 185 seeds.

## Detection on the old code

The new simulator was copied onto `70aa09c`, with store members that always vote, as they did there. Of seeds 0 to 999, 286 failed. A script
attributed the lost commits to causes by the faults around them in the trace, so the split is approximate. A seed stops at its first violation.

| Failure | Seeds of 1,000 | Examples |
|---|---|---|
| A read goes backwards, without an old disk | 9 | 83, 261, 280 |
| The old city deposes the promoted site | 1, and 10 of 150 with `--fault lose-city` | 413 |
| An old store member loses commits | 22 | 0, 11, 80 |
| The oldest disk is promoted | 46 | 28, 105, 143 |
| A restart reverts a forced promotion | 6 | 63, 118, 286 |
| Two primaries; a stale read on a primary | 18; 22 | 138; 13 |
| `--sites-off` is accepted for a running site | 28 | 44 |
| The lag is understated | 35 | 56 |
| SCNs are issued twice, or below an earlier epoch | 36 | 7 |
| A dropped commit is not exported by its primary | 3 | 92 |
| False readiness; false "accepting commits" | 14; 5 | 23; 332 |
| No progress during a single fault | 17 | 12 |

## Findings in the corrected code

| Symptom | Cause | Fix |
|---|---|---|
| Two old disks lose commits that the third site holds | That site's instances confirmed the record while its storage was down | Its disk must be compared |
| A dropped fork is not reported as lost | The report began at the kept branch's watermark, above the fork's SCNs | It begins where the branches parted |
| An old standby disk serves voided commits | It passed the barrier of a primary without a lease | Only a leased primary counts |
| Pages differ between sites (seen on the old code; the rule was unchanged) | An old disk of the promoted site applied dropped redo, then adopted its own epoch | It needs a rewind like any other site |
| Reads hang after a rejoin | Two forks had the same epoch number and cut, so the reader kept its commit point | The agent reports a change of ancestry |
| A restart is cancelled for ever | An empty site counted as unreachable | It counts as reachable |
| The advised command for a fork is refused | The advice named no site | It names both primaries |
| Commits stop while a page loop of storage is stalled | Only instances monitored their loops | It counts as a hanging disk |
| A site whose last instance has stalled stays primary, or ready | That instance is not evicted | It stops renewing its write lease |
| Commits stop after a one-way cut from storage to an instance | Its renewals still arrived | It stops renewing when it gets no answers |

Three alarms were faults of the checks. A dropped commit may be exported by another site than its primary. An old disk that follows a
deposed primary legitimately needs a rewind. A lasting stall of the loop on which the simulated clients run measures nothing.

Seeds 10000 to 11999 passed with all kinds of faults, before storage, shipping and large values were redesigned. After that, 3 of 150 seeds
failed the timed checks, one of them without any fault: programs waited for pages for seconds. The two kinds with timed
checks had weight 0 until [the cause](../measurements/audit-of-the-commit-path.md#defects), a deadlock between sliced runs that ended only at a tick, was fixed.
