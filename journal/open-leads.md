# Leads that nobody has confirmed

The testers, all models, left these. Each comes from reading unless it says otherwise.

| Area | Lead |
|---|---|
| Storage | Clients get no backpressure from relocation, so they may write sparse segments faster than it frees them |
| Storage | The [estimate for a merge of page SCNs](decisions/flushes-at-size.md) assumes dense page numbers. One writer uses an eighth of them, so a merge may rewrite eight times as much, and page writes wait when it falls behind |
| Storage | The plan of a relocation assumes 32 MiB/s, but above 3 GiB of free space a scan moves 256 KiB per round trip. With a distant synchronous standby and a write load, the copies may be sparser than the originals |
| etcd | A stale heartbeat made a member with an old disk panic, under a discarded variant of a fix. A reachable learner that is never promoted may block other members |
| Commit path | Seen once: `no valid lease` on a healthy instance while the coordinator was paused repeatedly |
| Commit path | Seen once in 11 runs: a one-row UPDATE waited 15 s behind a large transaction on other tables |
| Snapshots | In one run with applier failures, 34 transactions got 72000 at an age of at least 5 s. Their age at the fault was not recorded. A standby instance that lacks storage for over 10 s during a promotion may lose its snapshots |
| Network | `tcpi_delivery_rate` is the achieved rate, so small responses of storage stay compressed on a fast link, at about 9 µs per page. `tcpi_delivery_rate_app_limited` would tell |
| Placement | In three runs at 60,000/s whose executor was not instance 1, the p99 was 19 to 34 ms instead of 8 to 13 |
| Schema changes | Seen once: after SIGTERM during the abort of an online change, its constraint stayed enforced for 18.5 s instead of about 15 s |
| Placement | An instance that has missed the routes gets them only when it forwards a program, or with the next plan |
| Functions | Seen: `DEFAULT current_user` for a parameter is refused with a message about a table definition |
| Maximum availability | At a load average up to 377: a receiver crash during a large frame degraded a healthy standby in 3 of 10 runs. Seen once each: a stalled apply worker took 2.9 s to degrade, and a stalled `storage-pages` loop never did |
| etcd | In 1 of 3 runs with two witnesses, site c down and a slow leader, commits stopped for at least 7.8 s |
| Rejoin | After forks, exports listed up to 168 rows that the final primary kept |
| etcd | On saturated cores, or if a stall of all disks blocks the leader's status, the leader can still move to the distant site. Once, with 700 ms links to the leader, commits stopped for 11 s because no election was requested |
| Backup | An increment still verifies all shared files of its directory. `verify` does not compare a reference's own checksum when its frame is intact, does not resume inside one table's indexes, and reads from the applier without throttling |
| Random keys | A large UPDATE, a COPY of scattered keys and a DELETE that is not [prepared](decisions/prepared-deletes.md) lock whole buckets. A damaged page of a bucket stops inserts once its section needs a merge. The rows export prints all rows of a bucket with one changed page |
| Repair | Seen: damage that is found gradually needs several restarts of apply, 10 s apart. With 1,000 damaged pages, payments fell to 60/s for 10 s, and `status` advised a seed meanwhile |
| etcd | With the clock margin, a standby whose storage had a long outage soon after a promotion is never confirmed as the grantor without etcd |
| Apply | The applier repeats the read of an invalid page number without end, together with the other pages of its batch. Only [another bug](bugs/large-value-in-a-missing-tree.md) can request one |
| Rejoin | Seen: an export of 103,000 dropped transactions took 33 s on a busy machine |
| Collector | Seen: truncated values were not freed during 190 s with a fault about every 8 s. No run without faults was compared |
| Forks | Two sites that answer a new etcd with empty disks, and later get their original disks back, [may be deposed](bugs/sequence-repeats-after-destroyed-successor.md) |

## Closed leads

| Lead | Verdict |
|---|---|
| After the drop of a 3 TB table, each release lists 3 million free extents, in a message of 48 MB | True, but a message may have 4 GiB. Storage accepts it and deletes its pages (`AcceptsTheFreeExtentsOfATableOfThreeTerabytes`, on a simulated disk). The delay of its loop was not measured |
| The arena of a prepared `DELETE`, and the computed values of all running statements, count against no limit | The first is bounded; the second [reproduced and fixed](bugs/computed-values-of-all-statements.md) |
| Exports and `redo dump` omit changes of schemas, sequences, types and privileges | [Reproduced and fixed](bugs/export-omits-catalog-objects.md) |
| `TRUNCATE` under a cursor on the partition's parent; `substring(s, E'2', '3')` of 0.7.0; `UPDATE ... RETURNING INTO` in a trigger takes no lock | [Reproduced and fixed](bugs/row-domains-trigger-locks-and-held-cursors.md), the first only without a condition on the partition key |
| Outcome recovery takes no hold | True, but no wrong answer, by reading: storage refuses a read of recycled redo, and the scan then reports 08007. It refuses a transaction only after it has read the whole range. The simulator runs with `min_retained_redo_size = 0` |
| `base_repair` does not use `CheckpointReader` | True, and no fault found by reading: it reads no checkpoint, checks each page's checksum and SCN, and then that its source is unchanged |
| Ledgers that read one parent table commit on one instance. Two copies of one disk get the same share of a sequence | Both are [documented limits](../docs/schema.md) |
| Five leads about backups, two of them wrong answers around clock steps | [Reproduced and fixed](bugs/backup-time-leads.md) |
| The `statement_timeout` of a repeated statement uses the wall clock | Reproduced and fixed |
| `seed` writes no export for a standby that has not met an outdated change | Reproduced and fixed |
| No `.rows` file after an interrupted rewind; `FILE.incomplete` and `FILE.missing` replace earlier files | The first reproduced, the second true by reading; both fixed |
| `rejoin` times out after it has discarded an export | Fixed by reading, without a test |
| Lost sectors of the page SCN table, and a kill inside its migration | Each alone refuted; [together reproduced and fixed](bugs/interrupted-page-scn-migration.md) |
| Expiry does not wait for the comparison of pages with redo | True by reading, and fixed (`KeepsTheLastBaseWithoutAnOutdatedPage`) |
| All sites `unreachable` on a busy machine | [Reproduced and fixed](bugs/busy-machine-reports-closed-primary.md) |
| Three differences of portals from PostgreSQL's | `SET` and `SHOW` are fixed. That [two bound updates](bugs/large-result-fetched-late.md) both change a row is documented; PostgreSQL silently skips one |
| A query at a daylight-saving gap differed from PostgreSQL | Not reproduced. 5,040 comparisons of `date`, `timestamp` and `timestamptz` around gaps and overlaps of five zones, through primary keys and indexes, matched PostgreSQL 15's sequential scans |

Still unexplained from earlier records: [different rows in a final read](bugs/5.7-inconclusive-final-read.md) and a
[handoff of 27 s](bugs/5.11-slow-handoff.md) did not reproduce, and the code of [five earlier runs of seeds](bugs/5.4-untraced-seeds.md) is not in the history.

## Fixes without an independent test under their own fault

Several fixes of 0.6.1 for the testers' own finds were only read, or run without a new variant of the fault: those for memory accounting and catalog queries, and some for backups, such as the verification before expiry.
