# Process tests in memory

## Problem

`.ci/run` refused four of seven submissions, and its last run took 36 minutes: 532 s for the linters, 300 s for unit tests and sanitizers, and 1,317 s for the
process tests on 4 jobs. An investigation found that the slow tests, which all started first, wrote 12 GB in 100 s to a disk that is throttled after about 14 GB.
An injected stall of 0.8 s refused logins, and one of 2 s failed commits. None of the failed tests was wrong.

## Options

| Option | Verdict |
|---|---|
| Fewer jobs | Tried before: 4 jobs write the same 40 GiB, and take 22 minutes |
| Only etcd in memory | A storage stall of 1.35 s also releases the lease |
| Longer leases or retries in the tests | Weaker tests |
| All data in `/dev/shm` | Chosen. `redoguard_faulty` loses and tears writes above the file system, so those tests lose nothing |

## The real disk

Repeating existing tests on the disk, even serially, would keep a chance of failure: they require each statement to succeed at once. So `test_real_disk.py` has tests of
its own, with idempotent steps, and the strict tests run unchanged in memory. Each writes less than 100 MiB of storage files. They passed with injected stalls of 2, 3 and 10 s that
covered most of their time. The demo stays on the disk; it runs last, when the disk has been idle for minutes.

**Wrong guess:** rows with one value of 500 or 1,000 bytes would fill pages. The data file stayed below 220 KiB. 20,000 small rows in one transaction did fill them,
but took up to 10 s on a loaded machine, and a stall restarts it. The rows now have eight values of 100 bytes, and commit in groups of 250.
With stalls of 3 s, 2 s apart, the slowest run took 133 s before that change and 152 s after it, so that was not the only cause. Each step may take 300 s.

## CPU time

A loaded cluster uses about 2.7 cores, so a job gets 3. Four jobs on 8 cores of a machine with a load average of 100 to 220 finished only 43 tests in 17 minutes, and that run was
abandoned. The slow tests are therefore spread over the first quarter of the queue. Two of the 43 failed:

| Test | Cause | Change |
|---|---|---|
| `test_19_long_scans…` | It reached generation 2 of 5 in its 180 s, with no error. One COPY took 14 to 17 s. It needs 105 s beside only three other jobs | It runs alone |
| `test_cost_lines_cover_threads_and_streams` | The product: a Parse after `FOR UPDATE` got 40001. pgbench ignores that error, and aborts on the missing statement | Passed on to the work on row locks |

482 tests outside `tests/faults` then ran with 7 to 15 clusters on the same 8 cores. The package test had no build directory, and two others failed:

| Test | Cause |
|---|---|
| `test_examples_survive_failover…` | A client needed 50 of the test's 60 s until its first login |
| `test_listed_schema_changes[extended]` | The write lease lapsed for 1.5 s, while the primary moved etcd's leader to site c and back. No server warned, so the failure summary now shows those events too |

## Other changes

- clang-tidy skips an input that has passed: 0.5 s instead of 14 s for one small file. Ordinary preprocessed text would be a wrong key, because it lacks NOLINT comments and macros, so the key
  uses `-frewrite-includes`. Removing a NOLINT from a header made the check fail again, and another checkout shared the entries.
- A test of the failure summary ended its worker process, and pytest-xdist 3.1 then hung after restarting the worker. Workers are no longer restarted.
- Six tests have a fixed sleep. In four, the time is an age or a period of observation. Conditions for `test_origin_crash.py` and `test_paused_cluster.py` passed once,
  and were left out because no CPU time remained to repeat them.
- The unit tests of `pgwire`, `io`, `etcd`, `etcd_launcher`, `disk`, `dev`, `base` and `session` passed while stopped for two thirds of the time, in pauses of 120 or 250 ms. Two of them
  fail in later iterations of `--gtest_repeat`, apparently through static state: `TimesOutWhileNameResolutionHangs` and `BlockedLogDelaysNoCallerAndReportsDroppedLines`.
