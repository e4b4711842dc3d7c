# Audit of the rebuilt commit path

A model that had written none of the code read it against `docs/guarantees.md` and the protocol rules, reviewed the changed tests, and recorded
histories on real processes. It found no lost commit and no wrong answer.

## Defects

| Defect | Found by | Regression test |
|---|---|---|
| The history reported an epoch that was known only from a fork's cut as a lossy manual failover | A seed | `EpochRestoredFromAForkIsNotReportedAsAForcedPromotion` |
| A deadlock between sliced runs ended only at a tick, so sliced programs on shared pages finished about once per tick and their queues timed out | A scripted simulation | `InstanceThatGetsNoAnswersFromStorageIsEvicted` |
| An evicted instance aborted after loading a page that the remaining members had changed | A seed | `CommitFollowsALoadedPageThatIsNewerThanTheClock` |
| Changed inner pages were no longer sent to the other instances | Reading | `SplitSendsTheParentToTheOtherInstances` |
| `rejoin` did not mention that its export lacked a damaged value | Reading | `test_export_reports_a_damaged_value` |
| The frames around a large record understated a standby's lag | Reading | `FrameOfALargeRecordCoversTheCommitsBeforeItsTime` |
| A snapshot whose pages were deleted on a nearly full disk failed with XX001 instead of 72000 | Reading | `TreeErrorsKeepTheirCause`, for the SQLSTATE only |

Not fixed: an export with a damaged value fails until every site that may hold the value is reachable.

## Histories

`tests/faults/value_history.py` recorded them: 8 pipelining writers with values of up to 1 MiB, key lookups on any instance of the primary, and a reader on
each of the 9 instances. A script injected one fault at a time: kills and pauses of instances and of the primary, a kill of all sites, cuts within and
between sites, old and empty disks, and switchovers. The machine was overloaded by other work, so the rates were 400 to 1,400 commits/s.

| Code | Faults | Epochs | Commits | Forwarded, at least | Values relocated, at least | Lookups | Snapshots | Result |
|---|---|---|---|---|---|---|---|---|
| Before f96a428 | 14 | 8 | 43,820 | 8,688 | 1,220 | 8,135 | 6,509 | No violation; `verify` passes |
| f96a428 | 20 | 10 | 126,055 | 24,669 | 6,175 | 23,267 | 10,806 | No violation; `verify` passes |
| f96a428 | 22 | 12 | 204,539 | 45,715 | 19,280 | 38,174 | 9,669 | Inconclusive |
| cbe166a | 14 | 8 | 102,172 | 22,847 | 4,718 | 18,869 | 8,023 | No violation; `verify` passes |

In the third run the clients saw no violation, but a final read on a.1 failed an assertion that did not distinguish a refusal from different rows. At that
time the whole machine stopped for four minutes and a.1 lost its membership, so a refusal is likely. The data was already deleted. The fourth run repeats
its seed, and a [later attempt](../bugs/5.7-inconclusive-final-read.md) the pause.

## The scripts of the previous review

At f96a428, 15 of the 16 reproduction scripts report the correct behavior. The one for a second forced promotion stops in its setup, which waits for
"Failover ready" while site c is cut off; the status no longer claims that. Waiting for a commit instead, it passes all 7 attempts.

## Changed tests

| Change | Verdict |
|---|---|
| The two progress faults had weight 0 | Restored |
| Fault scenarios compared only the sites that they named | Restored |
| `PlansAllStatementsBeforeReadingAnyRow` was removed | Restored |
| A mutation of local durability was removed as undetected | `PaymentWithoutAStandbyWaitsUntilItsValuesAreDurable` detects that bug in 3 of 8 seeds |
| `verify` and the simulator accept an absent page | As strict: only if a site that holds the page shows that it is unused |
| A late origin's payments may take 2.5 s | Justified: the send window drains for three round trips after the path becomes longer |
| The etcd launcher's test of lost responses was removed | Only the decision rules are tested now, not the requests around them |
