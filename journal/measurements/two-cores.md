# A three-site cluster on two cores

## Problem

The process tests must pass on 2 cores. There, write leases lapsed without a fault, scenario 19 exceeded its 180 s, and two tests failed just after
`dev up`. All figures are from 2-core virtual machines with the tests' cluster (4 + 4 + 1 instances). Their speed varied by a factor of two with
the load of their host, and each figure is one run, so thread runs per second (from `schedstat`) are more reliable than cores.

## Profile

An idle cluster used 1.3 to 1.6 cores in 35,000 to 38,000 thread runs per second, about 35 µs each, spread thinly over the scheduler, loopback TCP and
`epoll`. Of 1.32 cores, etcd took 0.37, the proxy 0.21, storage 0.22 and the instances 0.52. etcd's part was about 40% polls, 35% renewals and 25% Raft heartbeats.

Under the scenarios' load every stage batches less until no core is idle. Linux then gives each session an equal share, about 0.14 cores. Two etcd members
needed that much, so their queues grew.

## Idle cost

| Change, cumulative | Runs/s | Cores |
|---|---|---|
| None, two runs | 37,741; 35,244 | 1.32; 1.63 |
| Probes only while frames are unacknowledged; periodic acknowledgements from the asynchronous standby | 34,161 | 1.32 |
| Idle heartbeats and gossip every 50 ms instead of 20 ms | 25,854 | 1.08 |
| Aligned renewals; only coordinators poll other sites often; no spinning in a starved proxy | 24,327 | 1.30 |
| The standby polls etcd when notified; one Go thread, `GOGC=400` and a backend commit per second in etcd | 19,581 | 0.91 |
| One renewal transaction per site; one range per read | 18,540 | 1.12 |

etcd's settings alone took it from 0.40 to 0.28 cores. Under load, the last row took it from 0.33 to 0.24. The cost of idle heartbeats is an idle
standby's reported lag, which now reaches 50 ms. Takeover times were not measured again here.

[control-plane.md](../decisions/control-plane.md) rejected one lease per site because a paused coordinator would use it up. The combined renewal keeps one key and
one deadline per instance, and falls back to a direct request.

## Why leases lapsed

**Wrong guess.** Fewer requests should have ended the lapses, but with combined renewals scenario 19 still had more than 20 acquisitions, where 4 means no lapse.
The coordinator's etcd client used 0.11 cores, nearly all in libcrypto, and its member had logged 445 rejected connections. Each timeout closed a connection,
its replacement needed a TLS handshake, and handshakes caused the next timeout. HTTP requests now outlive their transaction.

| Scenario 19 | Acquisitions | Rejected connections | Result |
|---|---|---|---|
| Before, SCHED_BATCH | 22 | Not counted | A commit was refused after 80 s |
| After, SCHED_BATCH | 4 | Not counted | Passed; the wait took about 165 s |
| After, default policy | 8 | 0 | Timeout after 3 of 5 generations |

The remaining lapse hit all four instances at once and was not explained.

## Failures just after `dev up`

The primary moved etcd's leader once it had opened, in one log 0.6 s after `dev up` had returned. A transfer drops proposals and reads, which fits both failures;
neither was reproduced. `init` now moves the leader first.

## Route changes

Scheduling jitter made links look late: 37 to 191 route changes in about 20 s of load, each of which sends frames again and adds a hop. With the best link's
recent maximum as the reference, one run had 17.

## Scenario 19

It waits for 1,200 sequential row moves and five COPYs of 12 MB, which took 1 to 9 s each. A move took 90 to 130 ms under SCHED_BATCH and 160 to 210 ms without.
During the former, a separate `pgbench` needed 36 ms for an update and 17 ms for a delete that loads a leaf. So about half of a move's time is probably
spent in the test process, whose more than 30 threads share one interpreter lock and one session's CPU share. The test was left as it is.

| Scheduling of the servers, 4 s each | Update by `pgbench` |
|---|---|
| Default | 71 ms |
| SCHED_BATCH | 51 ms |
| Time slices of 100 µs | 164 ms, and the leases lapsed |

An instance with fewer than 3 cores now uses no network thread, which had 3,400 of 52,000 runs per second; that gain was not measured alone.

A later build, which also had pipelined redo writes and other heap arenas, waited about 50 s under SCHED_BATCH and about 155 s without, one run each. How much
of the gain was the code and how much a quieter host is not known. The harness keeps SCHED_BATCH below 5 cores, because the margin without it is too small.
The other 80 fault tests passed without it in 53 minutes, on the build of the fifth row of the table of idle costs.

## A timer that libfaketime lost

With less idle traffic, the test of wall clock jumps failed once on 32 cores: the proxy stopped forwarding on several links, and etcd lost its
leader. A five-line program showed that under a positive offset libfaketime fails `timerfd_settime` with EINVAL for the absolute time 1 ns, which is how
asio arms a timer that is already due. That fits the stall, which was not reproduced. `redoguard_faulty` now makes that system call itself; the test is unchanged.

## The fault tests at `1385c37`

80 of 82 passed on two 2-core machines, in 22 minutes each. Both failures were on the slower machine.

**`test_15_torn_writes_are_repaired`.** After a failover, the new coordinator lost its write lease and did not regain it in 60 s; the other three instances kept
committing. Its etcd member logged 734 connections that the client had closed during the handshake, in bursts of up to 99 every 3.2 s. So the storm of handshakes had
only moved from 600 ms to 3 s: nothing bounded the requests in flight, and each took a new connection. A member now gets at most 8. That failure
was not reproduced. On one core, with etcd paused twice for 4 s, the aborted handshakes fell from 877 to 603 beside six busy loops and from 325 to 189 without
them, but neither version committed anything there, so this is weak evidence.

**`test_slow_data_files_slow_the_primary_and_leave_a_small_backlog_for_the_takeover`** was wrong on a slow machine. The cluster reached 770 to 1,270 payments/s, whose pages
fit the injected limit of 4 MB/s, so apply never fell behind. The limit is now 1 MB/s, which is the harsher fault; its checks are unchanged.

## The process suite at `ffe08c1`

310 of 315 passed on four 2-core machines, in 21 to 28 minutes each. The package test had no build directory there. None of the four failures was a violation of a promise.

| Test | Failure | Fixed |
|---|---|---|
| `test_slow_interactive_client_is_not_starved` | 40001 came from the UPDATE, as it can after a reservation has expired, and the test caught it only at COMMIT | The test catches both; it still allows 12 attempts |
| `test_12_etcd_member_with_replaced_disk_does_not_restore_an_old_primary[empty]` | The two remaining etcd members missed heartbeats and reached term 13. Twice the launcher's `member/add` was applied but timed out, so it removed the member again. Commits did not resume in 60 s | [The launcher](#the-rejoin-of-an-etcd-member) |
| `test_large_transaction_is_atomic_when_a_process_is_killed[storage]` | Before any fault, storage and etcd stalled for about 7 s, and the first COPY ended as 08007 | No; the cause is not known |
| `test_01_late_link_is_routed_around` | A median latency of 168 ms against its limit of 150 ms | [In part](#the-late-link) |

The sections below are from 2 cores of a 32-core machine that also ran builds, so the cores' speed varied by a factor of three. Busy loops
in sessions of their own stood in for a slower machine.

## The rejoin of an etcd member

In etcd's source, `member/list` is a local read in 3.4, and a joining member takes its identifier from the entry with its peer URL. So the launcher needs
no response to `member/add`: after a linearizable read, it uses the nameless entry that its own request left. Using every nameless entry would be
simpler, but a member votes before it publishes its name. Reading the loop showed a second bug: after a removal that was applied but timed out, one failed
majority check started etcd from the removed member's data. The launcher now waits 15 s for the majority first. That delays recovery if the
removal was not applied and another member fails just then.

A mock gateway that loses responses reproduces both bugs. The original failure did not recur, also beside 16 busy loops, so why its two remaining members
missed heartbeats is still not known.

## Refused connections after `dev up`

For a restarted cluster, `dev up` returned as soon as one site committed, because a standby may be waiting for `rejoin` or `seed`. The benchmark suite
reads from every site next. `dev up` now asks for the status, and skips only those standbys. A restart also left the transfer of etcd's leader to the primary.

| 8 restarts each, then 1.5 s of connections to all instances | Before | After |
|---|---|---|
| Restarts with a refusal | 1, by `c.1` | 0 |
| Leader transfers after the return | 7 | 0 |
| Duration of `dev up` | 2.1 to 2.7 s | 2.0 to 2.6 s |

The regression test puts site c 300 ms away, and failed before the change.

## The late link

The scenario's load takes 26,000 to 36,000 thread runs per second. Half of the CPU time is in the kernel, and no function of ours exceeds 1%. Of 1.95 cores, the writers took
0.33, sessions 0.29, the test process 0.20, storage 0.24, appliers 0.19, etcd 0.13 and the proxy 0.12. A commit passes many threads, so its latency follows the wait for a core:

| Busy loops | Cores left | Wait of a writer per run | Median latencies of the four instances |
|---|---|---|---|
| 0 | 1.95 | 1.1 ms | 29 to 37 ms |
| 16 | 0.91 | 7.4 ms | 108 to 167 ms |
| 28 | 0.57 | 9.8 ms | 148 to 245 ms |

**Wrong guess:** the test's interpreter lock. A separate `pgbench` needed 131 ms where the test measured 168 ms, and 213 ms where it measured 227 ms.

The logs also showed a bug. `a.4` returned to its 300 ms link twice, and two healthy instances chose it as their assistant. Every gap of more than 15 ms between a writer's
ticks was subtracted from the pending probe, so the most starved instance reported the best link. Now at most three stalls are subtracted, and peers get the whole round trip.

| 9 s beside 28 busy loops, four alternating runs | Before | After |
|---|---|---|
| Route changes for site b | 19, 19, 11, 16 | 2, 2, 0, 0 |
| Of those, onto the late link | 7, 4, 3, 3 | 0, 0, 0, 0 |
| Worst median in ms (cores left) | 435 (0.76), 56 (1.04), 59 (1.11), 204 (0.60) | 28 (1.07), 177 (0.79), 26 (1.04), 127 (0.95) |

Only the runs with 1.04 cores or more are comparable, and there the worst median halves. Beside 16 busy loops on the busy machine the test still failed, at 168 ms.

## Review of two test edits

By a model that wrote neither.

- **40001 from the UPDATE in the starvation test.** As strict about starvation: each such error uses one of the 12 attempts, and the final sum must still be exact. The test no
  longer requires that the error comes at COMMIT. That is promised only without reservations, where `test_conflict_raises_at_commit` checks it.
- **`timer_passthrough.cc`.** As strict. The EINVAL under `+48h` reproduces, and the direct system call succeeds. Every timer descriptor of the program uses the monotonic
  clock, which a real jump does not move. The wall clock still jumps, which the test checks through `now()`, and `redoguard` itself does not contain the function.

## The runbook for stalled apply

With data files that hang on the synchronous standby, the runbook was right. For the primary it had no remedy, and the obvious one fails: a switchover makes the stalled
site synchronous, so commits stay refused. A stalled standby is also reported as ready and can be promoted, after which it serves nothing until its disk works. The runbook now
says both, and has a test.

## The process suite at `739164c`

320 of 321 passed, among them the four that had failed at `ffe08c1`. The suite ran in 12 parts at once, each on 2 cores of one machine with one disk and a busy host.

Scenario 19 reached generation 2 of 5 in its 180 s. No lease lapsed, no instance left and no scan was wrong; the logs have 226 route changes. It was neither changed nor rerun.
It also needed 103 s on 22 busy cores, so its 1,200 sequential commits leave little margin on a slow machine.

## With the log loop

Eleven fault and runbook tests passed in 272 s on 2 cores of a busy 32-core machine. Without that limit, one sample of 3 s each gave:

| Cores | Idle | 300 payments/s |
|---|---|---|
| Whole cluster | 1.06 | 2.68 |
| etcd | 0.23 | 0.23 |
| Proxy | 0.16 | 0.38 |
| Log loops | 0.13 | 0.53 |
| Agents, with their probes and monitors | 0.12 | About the same |

The idle cost is again spread over wake-ups. The largest parts belong to leases and failure detection, so no interval was changed.

Three tests had taken 140, 93 and 90 s at a load average above 100. At about 30, and on a build that was 17 minutes newer, the absent standby of scenario 16 took 17 s, the dropped table 11 s, and the 4,000
connections 27 s. One connection costs the client 3.2 ms of CPU time, and the server 0.4 ms.
