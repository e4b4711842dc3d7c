# Independent test of terms, grants and the new SQL

By a model that wrote none of the code, in 25 minutes, with memory-backed storage on a busy machine.

## Finds
| | Find | State |
|---|---|---|
| T1 | An UPDATE overwrote the write that its own function made to that row | Now 0A000; rechecked |
| T2 | A STABLE function saw the writes of its statement, which stored wrong values | Now 0A000; rechecked |
| T3 | A volatile function in UPDATE or DELETE missed the rows changed so far | Now 0A000; rechecked |
| T4 | A caught error dropped earlier RETURN NEXT rows | Fixed; rechecked |
| T5 | A violated deferred key before DDL gave 40001 instead of 23503 | Fixed; rechecked |
| T6 | Two forced promotions on forked histories issued the same sequence values | Fixed; rechecked. Limits in docs/schema.md |
| T7 | nextval in an old snapshot repeated values after two setval calls or a DROP | Fixed; rechecked |
| T8 | T1's guard misses a function that changes the target through a foreign key action; no orphan results | Refused afterwards; not rechecked |

The fixes were rechecked on separate builds, not on one merged build. Also seen: `f() BETWEEN a AND b` calls a writing f once
(PostgreSQL: twice), and `EXISTS (SELECT f())` calls it once (PostgreSQL: never).

## No find
- Upgrade from 0.6.0 with a failover in the history and its old primary not yet rejoined; then an increment of the 0.6.0 backup, a failover and verify. One run.
- Four sites, 3 runs with 61 faults: lookups, foreign keys, sequences, functions, table rewrites, and up to 141,000 random keys. The rate was low (2,309 payments).
  Neither bucket formation nor cache hits were confirmed by a counter.
- Forced promotions: --storage-off a, --storage-off b, --sites-off b, isolation_timeout; once each. No answer from the city after the new primary's first commit.
- 10,007 random queries and writes equal PostgreSQL 15.
- Repair of 6 damaged pages, restore, rejoin export, redo dump and verify on the new objects.
- Not tested: seed, S3, rolling upgrade, rotation, the cascade under load, staleness on standbys.

## Review of tests (reading only; no mutation was run)
Five earlier commits were read, and then all changes since the baseline build of [one SQL executor](../decisions/one-sql-executor.md). Added tests were not all read.

### Less coverage: action advised
| Test | Verdict |
|---|---|
| test_a_slow_member_stops_commits_for_less_than_two_seconds | Same limit, and the xfail is gone. But b's grants now keep commits going, so it should pass even if the slow leader is never replaced. The forced election still matters under maximum performance and while degraded. Add a maximum-performance case |
| test_origin_crash.py | The added rollback is correct. The retry after 40001 is weaker: such a run misses the order under test, and nothing requires that any run avoids it. Unit and simulator tests of dead origins remain. Make the order deterministic with a pause point |
| simulation.cc | Two new draws (isolation_timeout, failover_timeout) and site d for seed % 4 == 2 change the schedule of every random seed. No check is weaker, but a seed that once reproduced a bug no longer replays it. Require the mutation stage to pass |

### Narrower or weaker, with cause: accepted
| Test | Verdict |
|---|---|
| RelocationOfSmallValues... | Settings were narrowed after a failure, but to the server's own limits. Same workload and assertion. The journal reports 3 of 3 failures without the fix |
| ParseAfterLockingRead... | Accepts ParseComplete before 40001, as its commit intends. No description is accepted, and both statements still need 40001. Better: one exact output per case |
| status_rounds LateResponsesDouble... | One more 800 ms round, for changed behaviour. Exact values and the limit remain; four tests were added |
| IsNotNeededForARestartInALaterEpoch | No longer restarts c. It matches the new text of guarantee 1, below |
| StandbyThatIsAheadIsCopied... | Lost the assertion that equal tails need no copy. That is not a safety property |
| automatic_page_repair = false (site_damage.py, 3 tests) | Same assertions. But these tests no longer run the default configuration; test_page_repair.py is the process test of repair |
| is_blocked accepts 23505 | Still compared with PostgreSQL |
| 3 of 4 simulated lookups try the cache | Fewer use the writer path; the same history check applies |
| comparison.py | Only OIDs from 16384 are merged |

### Equal or stricter
test_20 (stricter: reads, and no promotion); the login test and the three simulator tests that cut grants; dead-origin tests (stricter); HintTest and SplitSends...; Distant* rejoin tests;
AggregatesOfNull...; test_expensive_queries...; unsupported.sql and UnsupportedLockingClauses (implemented constructs); run_runbook; --threads 1; gs://; format versions; io_runtime_test;
payload compression; spare connections; stored_values_test; time_search_test; tree_property_test (old seeds unchanged); sequence_state_test; all renames.
control_record_test lost its check of the bound, which recovery_plan_test has for ended terms.

## Review of promises
| Change | Verdict |
|---|---|
| Guarantee 1: after both restart, the comparison needs "every site" | Safer, and less available. |
| Guarantee 3: fence by the standby's storage, --storage-off, isolation_timeout | Safety is equal, under one new assumption (one storage service per site). Forcing c with only an etcd majority is withdrawn; the changelog has the step |
| etcd, damage, list of standbys | Stronger |
| Clock passages | Two rows are stronger (unknown lag instead of one that is too low). The exceptions are wider than the unreleased text before: backlogs and backups. 0.6.0 promised less. Accepted |
| "Wall clocks: None for safety" | Was inconsistent with docs/schema.md: if a failover loses every reservation of a sequence, clocks decide whether its values repeat. By reading only. Use the epoch of creation instead of restart_time, or state the exception in guarantees.md |
| docs/schema.md | **Weakened with the fix of T6**: the gap fell from 1/32 to 1/256 of the range, so an integer tolerates 8 million lost values instead of 67 million (70 s at 120,000/s), and a smallint 128. Unreleased and documented |
| docs/stored-functions.md | T1 to T3 are refused, not implemented. That also refuses some statements that were right, such as an UPDATE whose function changes another row of its table |
