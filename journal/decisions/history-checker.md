# Checking the promises from outside

## Problem

The simulator runs the production protocol classes, but not the SQL layer, the sockets, etcd, the disk driver or the commands, and
its checker knows the implementation. Something has to judge real processes from what clients see alone.

## How a read identifies its snapshot

| Option | Verdict |
|---|---|
| Each read returns all payments | Exact, but its cost grows with the history. Not built |
| Trust `current_scn()` | Cheap, but it asks the product to grade itself. Used only as an additional claim to check |
| A table with one counter per writer | All counters share a page, so every commit would depend on every thread, which hides dependency bugs. Not built |
| Sequential writers; a read returns each writer's newest three payments and all balances | Chosen. The newest payments give a vector of prefix lengths, and the balances, sums of random amounts, confirm that the snapshot holds exactly those prefixes |

With vectors, "all snapshots are prefixes of one order" is a sort and a comparison of neighbours, with no search. Writers stay on
their instance whatever its role. Clients that follow the primary would never write to a deposed one, which is the case to test.

## Does it detect real bugs?

Besides 19 synthetic anomalies and a real split brain of PostgreSQL servers, nine of the simulator's deliberate bugs were compiled
into the real binary and run once against one scenario each.

| Bug | Scenario | Result |
|---|---|---|
| Acknowledge on the own stream only | 2 | Lost payments |
| Cut the synchronous standby at its watermark | 2 | Lost payments |
| Plain Lamport clock | 2 | SCN order against real time; stale reads on the primary |
| Non-transitive vectors | 2 | No commit after the failover |
| Reveal without protection | 8 | Unprotected rows returned |
| No apply limit on the asynchronous standby | 14 | No commit after the failover |
| No truncation on the follower | 14 | No commit after the failover |
| No barrier | 12 | A standby with an old disk was promoted |
| Write an unprotected page | 18 | **Not detected** |

## What it found

| Found by | Defect |
|---|---|
| Random mix, seed 1001, round 16 | The only instance of a standby served an older commit point after a restart. The 20 scenarios had missed it: their restarted receivers always had a successor that was already ahead. It is now part of scenario 5 |
| Scenario 15 | A standby that could not apply past damaged redo kept acknowledging, so the primary called commits protected that no failover could keep |
| Scenario 15 | `seed` on a standby whose apply had stopped copied nothing and reported that it had caught up |
| Scenario 16 | Partial redo segments counted against the retention limit, so a small limit recycled redo during every seed |
| Many timeouts | The development proxy read `/proc/net/tcp` for each new connection. With 69,000 sockets in TIME_WAIT that stalled reconnects for 10 to 60 s. Two unrelated tests recovering in the same second of the minute pointed at the machine, and `perf` at the thread |

## Mistakes in the tests

- A cut link in the proxy holds data and delivers it when it heals. Two scenarios healed the link before the promotion and so did
  not create the divergence that they meant to.
- The first lost-page-write scenario restarted the site at once, and the double-write file repaired the page.
- Two scenarios expected unaided recovery where the design asks for the operator: a restarted primary whose standby is empty, and
  the remaining standby after a promotion that may have lost data.
- `redoguard bench` let a paused primary's unanswered transactions fill its in-flight limit, and reported the wait as takeover time:
  2.5 s for a paused site, against 1.4 s once it resent them after the promotion (one run each, 300 payments/s, a loaded machine).

## The load generator's own cost

Against a server that only answers, 150,000 payments/s of 4,000 characters on 4,000 connections took 3.1 cores with three saturated
threads, and 4.4 cores with five, which kept the schedule (4 s runs on a loaded machine). The kernel took 69% of the samples, mostly
the loopback `send`; libpq took 14% and generating the messages 2%. A hand-written protocol client could therefore save little.
Beside a busy cluster one thread saturated at 29,000/s, so the default is one thread per 12,000/s.

## The long fault mix

Seed 1001 at `80af109` passed 40 rounds in 28.5 minutes: 161 kills, 79 pauses, 87 disk faults, 25 destroyed disks, 84 degraded links,
79 isolations and 117 promotions, over 607,000 payments and 85,000 reads. Round 41 failed `check_scn_is_commit_order`: two reads on
site b had snapshot SCNs above 3982336, and after b's disk failed, site c issued that SCN to a new commit. The rows read were right, but
the SCN was reused. Scenario 9 had shown the same bug, and a new epoch now starts 2^32 above its cut. With that fix (`2744461`), the same seed passed 10 rounds in 6 minutes.

These runs found no violation and no crash. Each had one 8-core virtual machine.

| Commit | Seed | Minutes | Rate | Rounds | Faults | Promotions | Checker payments | Reads | Benchmark payments |
|---|---|---|---|---|---|---|---|---|---|
| `5ce9afb` | 4101 | 30 | 1,500/s | 44 | 651 | 127 | 166,478 | 111,164 | 2,166,573 |
| `5ce9afb` | 5101 | 30 | 8,000/s | 22 | 353 | 47 | 92,831 | 52,018 | 5,815,425 |
| `7948c74` | 6101 | 25 | 4,000/s | 30 | 459 | 100 | 115,672 | 76,524 | 4,203,980 |

## A latency assertion that ignored forwarding

Scenario 2 required a median latency of at least 300 ms from a client of the instance behind the late link, and once measured 181 ms.
An acknowledgement faster than the link would break promise 1, so the first step was to print each payment's latency with the thread
of its SCN. In 10 runs every commit in the late thread took at least 302 ms. In 8 of them the client's first 1 to 6 payments took 4 to 41 ms,
all in thread 1: the new payments table had few leaves, all clients contended for them, and the instance forwarded the payments.
The scenario now requires 300 ms of every commit in the late thread.

## Exact steps

Scenarios 5, 7 and 18 reached the steps of a handoff, promotion and copy only by timing.

| Option | Verdict |
|---|---|
| Named hooks in the protocol classes | Needs a second build of all components, or leaves the hooks in the release binary. Not built |
| Hold messages in the link proxy | The proxy would have to parse the protocol, and cannot stop the sender. Not built |
| Stop the process at its requests to storage | Chosen. Every step ends in such a request, and one function that `redoguard_faulty` replaces at link time sees them all |

The first list of promotion steps included the request that opens a primary. It never came: a promoted standby keeps its verification.

## Two cores

On 2 virtual cores, scenarios 1 to 3 failed without a relevant fault: commits took 250 ms, and `status` found no site. Each server has its
own session, Linux shares the CPU equally between sessions, and the checker, the load generator and all commands had one share together.
One 15 s run each, without faults:

| Scheduling | Checker commits | Median latency of the 8 writers | `status` |
|---|---|---|---|
| Unchanged | 592 | 75 to 121 ms | 1.44 s |
| Own sessions for the load generator and the commands | 781 | 71 to 116 ms | 0.84 s |
| That, and a higher weight for the checker | 685 | 91 to 174 ms | 1.12 s |
| Own sessions, and SCHED_BATCH for the servers | 1,073 | 46 to 69 ms | 0.29 s |

`nice` on the servers cannot help, because it acts only within a session. With the last row 78 of 79 tests passed on 2 cores. The other one
had stopped reaching its retention limit when large values began to be compressed.

Compression had also shrunk the table of scenario 19. At its full size the scenario reached only 4 of its 5 generations within 180 s on 2 cores,
because one connection committed the 300 row moves of each in turn. With three connections it needed about 155 s there. It now also scans for at
least 40 s, which gave 10 generations on 6 cores.

Repeated runs found one defect. `seed` fetched the status of the primary and of its target at once, so a target that answered later
seemed to hold redo that the primary lacked, and the command refused to finish an interrupted seed.

Scenario 8 once found an instance without its write lease, 0.6 s after etcd's leader had moved. Judging by the logs, the transfer took about
240 ms and dropped both a renewal and its hedged copies, and the request then waited for its 600 ms timeout. A write is now sent once more after
350 ms. The lapse was not reproduced, before or after.

## The whole suite on two cores

The 305 tests ran in 8 shards, each pinned to a pair of cores, with 2 to 4 shards on one 8-core virtual machine and its disk. The package
test had no packaging files and did not run. Of the other 304, 5 failed at `5ce9afb` and 9 at `7948c74`; no failure was a violation of a promise.

- Scenario 15 found no damage, because the checkpoint had passed the flipped bit despite `checkpoint_interval=1h`. The page writer had
  counted every 50 ms without redo as idle time. It now waits for a second without redo.
- Scenario 3 once measured a median of 151 ms against its limit of 150 ms, with four clusters on the machine. This was not investigated.
- The other 12 failures came with lapses of the write lease that no fault caused. Where etcd's logs were read, it needed 100 to 270 ms per read,
  and from 120 ms on each request was sent to all members. The delays of these copies now grow with the mean latency. The table counts lease
  acquisitions in one run each; 4 means no lapse. In six pairs on less busy machines the old code had 4 to 11 and the new 4 to 5.

  | Run | Fixed delays | Growing without a limit | Growing by at most 200 ms (chosen) |
  |---|---|---|---|
  | Scenario 20, clock jumps, 1 core | 132 | 15 | 19 |
  | Scenario 16, 2 cores of a busy machine | 107, failed | 14 | Not run |
  | Scenario 19, the same | 99 | 4 | Not run |

  Without a limit the delay could exceed the timeout, and a client would never leave a failed member. With the change, 20 tests of scenarios
  6, 8, 9, 16, 19 and 20 passed. **Lapses are rarer, not gone, and neither the whole suite nor the fault mix was repeated.**
- On one further machine, 4.5 times slower in a Python loop, `dev up` mostly timed out. Its results are not counted.

## Review of edits to the fault tests

| Edit | Verdict |
|---|---|
| `62cae3b`, scenario 2 | Stricter: the minimum of the late thread's latencies replaces one client's median |
| `38d84f3`, pause points | Stricter. Scenario 7 trades six delays for seven exact steps |
| `e0b0383`, scheduling | No check changed, but a pass on 2 cores holds only for servers under SCHED_BATCH |
| `f368006`, crashes | Stricter. The mix still restarts a storage service that dies by a signal without a failed check; the kernel logs of the two 30-minute runs showed none |
| `f80c51b`, data sizes | Restores the workloads that compression had shrunk |
| `907b688`, scenario 19 | A workload change after a failure, but with equal counts and timeout and more concurrency. Its new connections per generation are refused during a lease lapse |
| `LostPageWriteStopsApply` | Weaker in one point: the commit point may pass the change. It now checks that no read of the page succeeds, that the checkpoint stays, and that a successor stops too |
| `d584c42`, refused protection change | Stricter, but it connected after the kill, which a lease lapse refuses. It now connects first |

## Commit 45a3ade

The fault mix with seed 7101 ran for 18 minutes on 8 cores: 32 rounds, 458 faults, 84 promotions, no violation.

The process suite ran on 2 cores in five shards, one per machine, and 301 of 304 tests passed; the package test had no build directory there. The failures are not fixed:

| Test | Failure |
|---|---|
| `test_01_late_link_is_routed_around` | A median latency of 167 ms against its limit of 150 ms |
| `test_examples_survive_failover_with_unknown_outcomes` | An instance refused a connection before any fault, probably during a lapse of its lease |
| `test_a_client_without_the_certificate_is_refused` | etcd did not answer the first read |

After these runs `907b688` was reverted, because it had changed the workload of scenario 19 to get past a timeout. The original passed once on 32 cores, in
68 s. On 2 cores it had exceeded its 180 s, so expect it to fail there; the count above used the changed workload.

## Review of the edits to tests from 418288e to 526936c

No existing test in `tests/faults` or `tests/history` changed, nor did the harness or a limit of the simulator. Commits that only add test cases are not listed.

| Edit | Verdict |
|---|---|
| `e7d8fff`, `GroupsPipelinedAppendsAndAnswersInOrder` | **Weaker, restored.** Three more writes in flight raised the limit of 10 by four. `e4406a2` raises it by three; the count is 10 |
| `36ace2f`, `test_lost_page_write` | As strict. It deletes the page SCN files, which would now detect the page, so it still runs the runbook with the same assertions |
| `36ace2f`, `test_storage_detects_its_lost_page_write` and the storage crash test | Stricter: a second case with a restart, and more crash points |
| `b233187`, `ComputesTheKeyOnlyOfAStatementOnOneRow` | Follows an intended change: an insert without a primary key now has a key. Only its size is compared. Another statement takes its place among those without a key |
| `31c0395`, `GatewayFormatTest` | As strict, for the read of one range; it also checks a missing key and one that was not requested |
| `6a1463c`, `MatchesModelThroughRandomFaults` | Stricter: the same seeds and faults, and 3 of 7 with a small change buffer |
| `6a1463c`, the size of the change buffer in its test and in the simulator | The same sizes through a new setting |
| `4d6186f`, `TreePropertyTest` | Stricter: seeds 0 to 23 are unchanged, and 16 more run in slices |
| `4d6186f`, `d7473c2`, `36ace2f`: the simulator's settings, workload and faults | Stricter: slices, forwarding, an atomic batch, lost page writes and a check for false damage. `pipelined_frame_size = 1` keeps small frames overlapping. **The new draws change what each seed runs**, so an old failing seed says something only at its own commit. All 11 mutations are still detected |
| `df82eed`, the simulator's loss reports | As strict: it remembers the epochs that the record drops. One that it never saw would leave a loss unexplained, which fails the seed |
| `b3bb570`, the faulty disk; `07c2b8a`, `set_hanging`; `526936c`, the slow disk scenario | The existing faults behave as before |
| `787aef9`, `RoleRulesTest` | Stricter: the target of every promotion must be able to adopt it |
| `e7d8fff`, the target of the fault benchmarks | Harder: it is the instance that runs all payments. It may also be the applier |
| `80bcb98`, `38b76ee`, `tpcb` | Not a fault test, and its checks are unchanged. **1,000 clients instead of 400 and the pinning of pgbench raise the rate by themselves**, so a comparison must run the old binary under the new case |
| `ddd4f82`, `apply-*` | The same holds: the backlog grows for 20 s instead of 8, and with a small cache for 10 s instead of 5 |

A lease that counted from the coordinator's answer, not from before the request, passed 300 random seeds. `CombinedRenewalCountsFromBeforeItsRequest` fails with that change.

## Review of the edit in ffe08c1

`test_slow_apply.py` limits the standby's data files to 1 MB/s instead of 4, so that apply falls behind on a 2-core machine too.
**It is as strict.** The offered rate, the bound of 16 MiB, the 6 s of observation and the checks of the history are unchanged, and without
pacing the backlog would grow faster than before. The auditor, who did not write the change, read it and did not run the test.
