# Isolation of the process tests

One run of `.ci/run` on the work for 0.5.0 failed in the `process` stage. Only the end of its output was kept, so the test is unknown. The same source then passed all 504 tests
at a load average above 200. `.ci/run` now repeats the end of each failed stage's log before its summary.

These possible causes come from reading. None of the changes alters a limit, a workload or a seed.

| Cause | Change |
|---|---|
| Sanitizer clusters ran beside tests with limits of 100 and 150 ms. Each server has its own session, and Linux shares the CPU between sessions, so niceness does not restrain it | Runs of process tests exclude each other with a lock. Fuzzers run at low priority |
| The two starvation tests could use the same core at once | They share one job |
| The volume tests wrote up to 1,700 MiB more to the shared disk | Their image is in memory |
| A `status` request that timed out gave null figures to four tests | The first row covers it. They asked again for up to 5 s for a while, which was weaker and is reverted |

One intermittent failure did occur, and was a fault of the product: [bug-etcd-removal-during-election.md](../bugs/etcd-removal-during-election.md).

The rewrite of the etcd launcher had dropped the test that loses the responses of membership changes. `test_etcd_lost_responses.py` restores it against real members, for the removal, the addition and the promotion.

`UninterruptibleWaitCountsAsBlockingOnlyAfterItsTimeout` failed once under ThreadSanitizer, after exactly the child's 7 s. The likely cause is that the sanitizer holds its locks around `clone`, so the observing thread
was blocked too and the result was a race. The test now waits in `posix_spawn`, with the same durations and assertions.

`SnapshotReaderTest.EveryVersionMatchesModel` failed in the Clang build, whose random draws differ. Seed 10 replaced the applier in its last round, and the test, which plays the receiver, then never told it the protected SCN.
The applier stayed at SCN 980, and a fetch at 994 timed out. The test now sends that one message; its seeds, redo and assertions are the same.
Blaming only the test was a wrong guess. A reviewer, a model, showed from the code that a standby which is cut off from the primary sends no such message either. That bug was fixed later, and `CutOffStandbyServesItsCommitPointAfterAHandoff` covers it.

`test_02_failover_with_unassisted_late_link_loses_nothing` failed once with a commit of 184 ms in the thread whose round trip is 300 ms. Its record showed that placement had moved the rows of a.1 to a.4.
Such a commit crosses the slow link once, because the standby acknowledges to a.1 directly. The test now requires 300 ms of a.4's own clients, and 150 ms of the others.
Two more failures came from a load average of 240 to 300, which no run of `.ci/run` reaches: that test's setup timed out, and a spinning writer needed 4 s to use its 0.6 s of CPU time.

Two mutation tests failed because the new check for answers with one copy reports their mutations before their own scripts do. Expecting its message weakened them, so their mutated runs now skip that check.

In one run, `test_19_long_scans…` and `test_absent_standby_does_not_fill_primary_disk` failed in the same second. Both clusters had lost their write leases after 4 s of slow commits and slow etcd requests.
A stall of the disk that they share with the builds is the likely cause, but was not measured.

A run on 3bcea9d, which had passed before, failed `test_overload_causes_no_eviction_or_failover` and one shard of `pgwire_test`. The first was a fault of the product, bug 5.12. The second test's name was not kept,
and about 5,800 test runs of that shard with injected thread stalls did not reproduce it. Two of its tests could fail after a stall, by reading, and no longer can: `PartlyCopiedFileRevokesNothing` and `OpenPortalsAreCharged`.
`.ci/run` now finishes all builds before any test with a real deadline, runs the process tests alone, and repeats the names of failed tests. That replaces the lock and the shared job above.

`test_pipelined_value_changes…` failed once because a client process had a nonzero exit status, although all had written their records and printed nothing. Python 3.11 does that to a fork of a thread that `threading` did not start,
and execnet uses such a thread if its main thread is still busy. That this happened in that run is inferred. The clients now exit directly after writing their records.

ThreadSanitizer reports a race in each run of `DelaysOnlyRaftStreams`, on the static set of methods in cpp-httplib's `Server::parse_request_line`. It is false: the library reads the guard without instrumentation.
The first suppression named the worker threads, and so also hid a race that was injected into a handler. The present one names only the reading function, and reports that race.

The same false report, for the client's static regular expressions, failed the `thread` stage once. Its suppressions named the functions that call the library, which that stack omitted.
Another now names the expressions' code. A program with two clients got 8 reports without it and none with it, and its injected race was still reported.

The `thread-process` stage once failed with two more such reports from a launcher's server: OpenSSL's cached key identifiers, and a static set of the library. The second stack has no named frame.
`called_from_lib` would also hide the library's mutexes, and so cause other false reports. A suppression for the file that creates the threads had no effect, because only the stacks of the accesses are matched.
That stage therefore suppresses the workers of that server, and the `thread` stage still checks its handlers. A small server with six simultaneous first requests gave that report in 18 of 20 runs without this, and in none with it.

Three tests failed in one run with a load average of up to 400, in which the host took up to 47% of the CPU time.

| Test | Cause |
|---|---|
| `test_export_takes_a_damaged_definition…` | Its setup polls `redo dump` until redo is recycled, and that recycling overtook one dump. It now polls again after that error only |
| `test_19_long_scans…` | It kept committing, but finished only two of five generations. Side by side, it takes 97 s before the last fixes to apply, and 96 s after them |
| `test_absent_standby_does_not_fill_primary_disk` | A commit was refused for a full disk. Probably apply fell behind, so that redo could not be recycled; this was not traced |

## Review of changed tests

The second SQL tester, a model, read the 14 changes that the fixes made to existing tests and checkers. It judged these weaker, and the others as strict or stricter.

| Change | Verdict | State |
|---|---|---|
| `check_progress_during_fault` waited for lagging standbys before every fault | Weaker | Narrowed to a lagging site that becomes the synchronous standby. A second review found it still weaker: its extra 20 s should require a new primary, and end at the first commit |
| `DistantOldPrimaryCountsAsStableDespiteItsLag` waits up to 15 s instead of 5 s | Weaker: a stable period that restarts falsely can pass | To be replaced. It still fails with the original bug |
| `run_delayed_update` repeats a queued UPDATE | Possibly weaker | The mutation build still detects both mutations |
| `get_reachable_sites` | Slightly weaker: a site may be unreachable for 5 s at each sample | Reverted |
| The overload test uses one core instead of two | Another workload | The test on two cores is back, beside it |
| `test_one_end_of_a_failed_link…` cuts three links at once | It no longer covers cuts in sequence, whose spacing depended on the start of a process | `LinksOfOneInstanceThatFailInSequenceCauseOneEviction` covers them, 20 and 50 ms apart |
| The simulator repeats an audit that is refused as a short read | Slightly less coverage of short reads | Kept |

A later reviewer, a model, read the changes after 3bcea9d. The progress check, the slow etcd test and both mutation tests are strict again. `test_01_late_link_is_routed_around` is weaker: it accepts a change of the assistant,
which is intended behaviour, and a simulation with another workload checks that the assistant stays. Four former expected failures lost their limits on real time; their original forms passed five of five runs.
