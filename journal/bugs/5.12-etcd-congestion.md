# 5.12: a slow etcd caused a load that kept it slow

**Found by** CI, where `test_overload_causes_no_eviction_or_failover` had no commit in 3 s, and earlier by [the runs on two cores](../measurements/two-cores.md). All figures are single runs of the tests' cluster
on one core of a busy machine. Each busy loop has its own session, and so takes as much as one server.

## Lapsed write leases

**Symptom.** Beside 3, 8 or 16 busy loops, no lease returned in 30 s, although no client was connected. etcd and the threads that call it used 54 to 61% of the cluster's CPU time.

| Cause | Fix | Test |
|---|---|---|
| Every unanswered request took a new connection, at about 10 ms of CPU time. Up to 16 handshakes shared one starved thread, all timed out after 3 s, and started again | One thread and one handshake per member, and a pause after a slow one | `RequestsWaitForThePendingHandshakeUntilTheirTimeout` |
| Above a latency of 320 ms, every transaction went to all members. Late answers did not count as latency | The delay has no limit, except for one trial in 3 s | `hedge_policy_test.cc` |
| The primary took overload for a slow leader, and moved it up to 13 times in 20 s. Each transfer drops renewals | Overload is recognized by slow status requests, and transfers have a rate limit | `store_member_health_test.cc` |
| An answer after 600 ms was discarded, although its lease lasted until 1 s | While etcd is slow, a renewal waits for 1 s | `CommitsContinueWhileEveryAnswerExceedsTheRequestTimeout` |

| Payments per second in the test's first run | No busy loop | 3 or 4 | 8 |
|---|---|---|---|
| Before | 0 | No connection | No connection |
| Unlimited delay of copies | 96; 835 | 1, after 20 s without a lease | 43, after a failover |
| And limited handshakes | 139; 1,365 | 0; 609 | 22 |
| All changes | 309; 1,045 | 69; 657 | 328 |

Leases still lapse briefly there, because an idle cluster needs about one core.

**Wrong guesses.** No renewal queues behind client work, and refused commits do not sustain the overload. A threshold of 100 ms for slow status requests still allowed 9 transfers in 18 s.
HTTP/2 would need one connection per member, but libcurl 7.88 has known bugs in its handling of reset streams.

## No commits for 60 s after an etcd disk was replaced

**Symptom.** The faults of that scenario, beside 3 busy loops, left no commit for over 40 s in both runs, with missed heartbeats and up to term 8. With the fixes above, it still took 13 s, 40 s and over 40 s.

**Cause.** The waiting launcher listens on the peer port. Each running member dials two streams there every 100 ms, and the leader also posts its heartbeats. A closed port refuses them cheaply, but the launcher
completed a TLS handshake for each. The two members that had to form the majority fell behind, and so the launcher kept waiting.

**Fix.** The launcher refuses a stream only after 2 s, or when it stops, and keeps the connection of the heartbeats open. New connections to it fell from 93 to 5 per second. The test is `DelaysOnlyRaftStreams`.
An idle connection can delay the member's start by 1 s.

Commits then resumed after 4 to 11 s in five of seven runs. The other two still had none after 40 s, which had [another cause](handshakes-prevent-etcd-election.md).

**Failed attempt.** With the heartbeats delayed too, four runs took 4 to 6 s. But that kept them in the sender's queue. One of an earlier term then reached a member with an old disk, and etcd panicked in `test_old_member_forms_no_majority_with_an_outdated_one`.

## A stall of storage and etcd for 7 s

The logs of that run are gone, so its trigger stays unknown. Storage and etcd share only the cores and the disk, and a COPY was writing 20 MB on each of three sites.
Freezing the cluster's file system for 4 s, beside 3 busy loops, stopped commits for over 40 s more, with 278 aborted handshakes. With the fixes above they resumed after 5.4 s, with none.
So the product prolonged such a stall. It cannot commit during one.

## The first half second of an epoch

`test_a_slow_member_stops_commits_for_less_than_two_seconds` had been changed to wait for the epoch's opening. It no longer waits.

| Cause | Fix |
|---|---|
| The transfer waited behind the coordinator's write of the opening, and for the first probe | `StoreLeaderController` has its own timer, and needs no probe |
| The connection for the transfer was not open yet, or busy with a periodic check | It opens with the first probe, and the check uses another |
| A probe from before the fault, or an unanswered one, moved the leader back to the slow member | Only a later prompt read does |
| The renewal that the transfer had dropped waited for its timeout | It is sent again when the target leads |

The longest pause was 1.2 to 2.4 s in four runs before, and 0.6 to 1.0 s in eleven runs after. `LeaderMovesAfterOneTimeoutInTheFirstSecondOfAnEpoch` checks the transfer in simulated time.

## Cost

Two more threads per process. After an outage of etcd above 1.8 s, a lost renewal delays commits by up to 0.4 s more. After a partition from every member, a lost handshake can delay them by up to 3 s.
On an overloaded primary, a slow leader moves after about 4 s instead of 0.6 s.
