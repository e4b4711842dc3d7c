# Review of the manual

A model listed 36 contradictions in the documents of 0.7.0, and the promises that had become narrower than in 0.6.0 or earlier. Another model checked each against the documents
of 0.8.0. *Run* means that it also tried the product, on three sites with one instance each, and *code* that it read the source or the component's README. The other verdicts compare only documents.

Verdicts: **corrected** in this review; **earlier**, already resolved; **open**, the promise stays and the product is at fault; **stands**, no change is needed;
**changelog**, a limit with a reason, which needs an entry there.

| No. | Subject | Verdict |
|---|---|---|
| | **Contradictions: system** | |
| 1 | A standby is replaced without errors, but one run refused 338 payments | The promise stays; see [that bug](../bugs/refusals-at-a-change-of-the-standby.md) |
| 2 | `checkpoint_interval` is a bound, but the period grows with the cache | Corrected (code). Only the amounts of redo that trigger a checkpoint grow |
| 3 | An outage of etcd has no effect, but `isolation_timeout` stops commits | Corrected. Both pages name that setting |
| 4 | A restore to a time is right after a clock step, but some steps go unnoticed | Corrected: the guarantees link to the cases. Equally wrong clocks are a known issue |
| 5 | Every release writes the previous version, but 0.7.0 does not | Corrected. It holds from cluster version 7 on |
| 6 | Commits resume in 1.5 s, beside longer times and evictions for lack of CPU time | Corrected: 1.5 s needs another instance. The slow join and the slow etcd leader were fixed earlier. The eviction is open |
| 7 | Procedures replace the list of standbys | Earlier. They use `maintenance`, and the runbooks say to name further sites |
| 8 | Four sites need a witness, but the procedure adds none | Corrected |
| 9 | Storage rereads addresses by itself, or only at a reload | Corrected (code). It polls the file |
| 10 | Commits are refused without the standby, but a listed site replaces it | Corrected |
| 11 | Delete no file in the data directory, but delete exports | Corrected: reconciled exports may be deleted |
| 12 | `ca.key` is on no database machine, but the deployment leaves it on one | Corrected |
| 13 | Each commit has its own SCN, but a pipelined group shares one | Corrected |
| 14 | The changelog gives all units `Restart=on-failure` | False for etcd and backup (code). Corrected |
| 15 | The units, etcd 3.5 and the dashboard are offered, but never run | Open, and stated in the known issues. A test runs the units' commands without systemd |
| 16 | The goal has 3 TB and three failures under load, without figures | Earlier for the failures. 3 TB and the rate on real disks are open, and stated |
| 17 | One primary at any moment, but a fork is possible | Stands. A fork needs a false statement or two forced promotions, and the guarantees say so |
| 18 | Takeover in seconds, refused commits and a lag, but waiting, 08007 and an unknown lag | Stands. Each alternative would be a guess that can lose commits or mislead |
| 19 | One receiver merges and replays, but storage receives and an applier merges | Stands. It is a design choice that the architecture describes |
| 20 | At most 1 GiB waits for apply, but the change buffer grows with the cache | Corrected (code). The buffer is an eighth of a cache above 4 GiB |
| | **Contradictions: SQL** | |
| 21 | One round trip runs once and never gets 40001, beside exceptions | "Once" is corrected. "Never" stays, and its exceptions are open known issues |
| 22 | No session function in a write, but triggers use them | Corrected (run). A function may; the statement itself gets 0A000 |
| 23 | Every type has arrays and a binary format, except enums and domains | Corrected (run) |
| 24 | No sequence value repeats, but a forward `setval` can overlap | **Fixed since (run)**: [a new bug](../bugs/forward-setval-repeats-values.md). Two copies of a disk are two databases, so that part stands |
| 25 | `snapshot_retention` as the duration of a dump | Corrected |
| 26 | Dumps move a database, but change `IMMUTABLE` and comments, and fail on one view | `IMMUTABLE` is kept (run), so that sentence is corrected. The view was fixed earlier. Overloads still share a comment (run), a stated difference |
| 27 | Catalog queries have every construct, but no repeated subquery | Earlier (run). Both forms work |
| 28 | 100,000 rows are safe for latency, but such a `DELETE` stalls payments | The product is at fault, so the advice stays. The known issues have the present state |
| 29 | Results stream in constant memory, but joins and windows buffer | Corrected |
| 30 | Rows decide the instance, but not with triggers; calls are routed, or not | Corrected (code). Calls are routed, writes with triggers are not |
| 31 | `setval` needs `UPDATE`, or the right to change the schema | Corrected (run). A role needs `UPDATE`; a `rows-only` user is refused |
| 32 | The table of outcomes lacks causes of 55P03, 40001 and 25006, and 58030 | Corrected |
| 33 | `statement_timeout` is PostgreSQL's, but a round trip shares one | Corrected |
| 34 | All differences are on one page; a third one for `COPY`; the migration page omits silent ones | Corrected, with three more rows on that page. `COPY` checks a self-reference at once (run) |
| 35 | `pg_size_pretty` is used, but not listed | Corrected (run) |
| 36 | Two different functions are named `post_payment` | Corrected. The manual's is `transfer_funds` |
| | **Narrowed promises: system** | |
| 37 | Takeover of 0.5 and 1.7 s instead of 0.21 and 1.5 s | Changelog. The method changed to TLS and default settings. The cost of each was not measured here |
| 38 | No figures for a late link and for dead instances or receivers | Earlier. Those for a switchover and a dead applier are still missing |
| 39 | 60,000/s only with storage in memory | Changelog. The performance page has the lower figure on a disk |
| 40 | The time of a loss can be unknown or too late | Changelog. A wrong clock allows no better |
| 41 | A forced promotion reports a range instead of one SCN | Changelog. One cut could drop protected commits |
| 42 | `--to-time` refuses times, and misses four clock errors | Narrowed again earlier by comparing two clocks. The rest is open |
| 43 | Failover needs a cut from the standby as well as from etcd | Stands; the changelog has it. A primary with its standby keeps committing |
| 44 | `status` can wait 12.8 s instead of 0.8 s | Changelog. It avoids false reports on a busy machine |
| 45 | A paused instance holds space on any site | Changelog. Its snapshots may still read it |
| 46 | The checkpoint period grows | Not narrowed; see 2 |
| 47 | Storage uses more memory above a cache of 4 GiB | Changelog |
| 48 | A page repair can pause commits | Changelog. The alternative was a seed |
| 49 | A joining instance can exceed 1.5 s | Earlier |
| 50 | An instance without CPU time is evicted | Open |
| 51 | A slow etcd leader costs 2 to 5 s | Earlier |
| 52 | Overload is handled before redo is written, but payments wait over 5 s and the relay gives up | Open. No page withdraws the promise |
| 53 | Others learn the outcome when the executor fails | Stands. The outcomes list 57P03 for it; 08007 is for a stalled log |
| 54 | Ledgers with a common parent table share an instance | Changelog. It came with foreign keys |
| 55 | One storage service for a site, and shared locks on NFS | Changelog. Both were always needed |
| 56 | A missing range has only its known times | Stands; recycled redo has none |
| 57 | `switchover` fails after 5 s of pause; more unknown states; 57P03 before the disk is full | Changelog. Each replaces a hang or a wrong report |
| 58 | The migration needs 34 MiB instead of 32 | Stands; the upgrade step has it |
| 59 | Backups hold password verifiers, and accepted outdated pages | Changelog for the first. The second was fixed earlier, unless no checked site is reachable |
| 60 | etcd 3.5 only from 3.5.3, and never run | Stands, with its upgrade step; see 15 |
| 61 | Sixteen changes that have an upgrade step: the statement for promoting `c`, the comparison with every site, the list of standbys, unknown lags, the end of `redo dump`, the exit status of `verify`, the checks of `seed`, expiry, `snapshot_retention`, restarts of units, paths and durations, TLS and `user add`, the firewall, temporary files, large frames, the automatic rejoin | Stand. Only the refusal of `~` needs the changelog; for the units see 14 |
| | **Narrowed promises: SQL** | |
| 62 | A hanging worker keeps its locked rows | Changelog. So it does in PostgreSQL |
| 63 | All locks are lost when an instance joins or leaves | Changelog. They are in one writer's memory, and `COMMIT` detects the loss |
| 64 | A further matching row gives 40001 | Changelog. Serializability requires it |
| 65 | A retry with reservations can get 40001 before it writes | Changelog. A lost lock must be reported |
| 66 | Locking writes run on one instance | Changelog |
| 67 | 100,000 locked rows lock the table | Changelog. It bounds memory |
| 68 | One round trip can get 40001 | Open; see 21. The page on functions has the full promise again |
| 69 | Triggers, common parents and shared sequences limit placement | Changelog; see 54 |
| 70 | More waits for a large transaction | Open; see 28 |
| 71 | A sort with `LIMIT` keeps few rows | Restored (code) |
| 72 | Spilling queries share a limit | Changelog. They failed altogether before |
| 73 | `char_length` and `transaction_timestamp` were unlisted | Restored (run) |
| 74 | Catalog queries refuse `regproc` casts and repeated subqueries; `"char"` is ASCII | Earlier for the first two (run). Changelog for the third |
| 75 | No SQL statement changes a site's role | Restored |
| 76 | A dropped role's session stays open | Changelog. So it does in PostgreSQL |
| 77 | A computed large value is copied when its column or key changes | Changelog |
| 78 | Unordered rows follow an index | Stands. No order was promised without `ORDER BY` |
| 79 | Eight changes that the changelog explains: the idle timeout of locks, TLS ciphers, the isolation variables, the wait at login, 55000 for an unknown lag, further causes of 57P03 and 08007, shared memory limits, the examples' function | Stand |

## Recipes and their tests

| Recipe | Test that reads its text |
|---|---|
| Every `sh` block of incidents.md | `operations/test_runbooks.py` |
| The commands for changing the topology | `operations/test_topology_changes.py` |
| Recovering a table | `operations/test_backup_commands.py` |
| The SQL of partitions.md | `faults/test_table_partitions.py` |
| The SQL of stored-functions.md, triggers.md, roles.md and monitoring.md; the queue; both dump recipes; `user migrate` | `drivers/test_manual_recipes.py`, new. All passed as written |

No test reads the text of these:

- The README's payment, and taking a site out of service. Both passed in this review.
- Deploying three sites, upgrading, and rotating credentials. Tests have their own copies of those steps.
- Reading from a standby, and the netting procedure, which is prose.
- The commands for an object store and for creating keys, the `routes` example, the Prometheus configuration, and the benchmark commands.

## The package

`cmake/package.cmake` installs `workloads/` and `examples/`, so the main job has its schema. No test asserts that. The manual was installed one level too high for its links to those directories,
and is now in `docs/`. No package was built for this review.
