# Audit of the claims

A model that had not written the code listed what the four promises, the README and `docs/` claim, and looked for the test of each
claim. A number is a scenario of `tests/faults`; every scenario runs every `check_*` of `tests/history/checks.py`. "Simulator" is
`src/testing/simulation`. "Tried" is a single run as a user on an 8-core machine, with no test in the repository. The figures of
`docs/performance.md` are measurements and are not listed.

The audit ran for versions 0.1.0, 0.2.0 and 0.3.0, each time by another such model. **The second and the [third](#version-030) found no
violation.** They did not repeat the entries marked "tried" or the input variants.

## The promises

| Claim | Covered by |
|---|---|
| 1. An acknowledged commit is durable on the synchronous standby and survives failover | `check_confirmed_payments_exist`, `check_bench_record`; 2, 4, 6, 7, 15; simulator |
| It also covers the redo that the commit depends on | 2; mutation `kAcknowledgeOwnStreamOnly` |
| Without that standby commits are refused, and resume unaided | `check_refused_payments_are_absent`; 8; `test_lost_standby` |
| Rows and errors reveal only protected commits; a cancel or timeout is never success | `check_read_payments_survive`; 8; `TransactionTest` |
| An unknown commit is whole or absent, and a retry under its key is safe | `check_final_balances`; 6, 7, 8; `test_examples.py` |
| Maximum availability records its downgrade first, and the standby is then not promoted | 11; `test_maximum_availability_degrades_and_recovers` |
| Maximum performance needs no standby, and a failover then needs consent | `test_maximum_performance_commits_without_standbys_and_needs_consent_to_fail_over`; simulator |
| 2. A read sees the commits up to one SCN, or fails with 72000 | `check_snapshots_are_atomic`, `check_snapshots_share_one_order`, `check_scn_is_commit_order`; 5, 19 |
| Commit order follows real time across instances; a primary's read is current | `check_snapshots_follow_real_time`, `check_reads_are_fresh`; 20 |
| An instance never goes backwards, also across its restart | `check_reads_are_monotonic`; 5, 12, 18 |
| Each standby reports its lag, which grows while it is cut off and is null when unknown | 13; `test_health_checks_follow_the_role_and_the_lag`, `test_status_reports_unknown_figures_as_null`; the simulator's lag check |
| `max_standby_lag` gives 55000; `wait_for_scn` orders reads | `check_reads_are_fresh`; `StandbyPastMaxLagGives55000`, `WaitForScnPrecedesTheSnapshot` |
| 3. One site accepts writes, also if the old primary was paused, isolated or restarted | `check_one_site_acknowledges`; 9, 11, 12, 17, 20; simulator |
| A paused instance is fenced | 10 |
| 4. The asynchronous standby never promotes itself and loses exactly the reported tail | `check_reported_tail`; 13; `AsynchronousStandbyNeverPromotesItself` |
| It applies nothing partially or out of order, and follows a promoted synchronous standby | The checks of promise 2 on site c; 14 |
| `rejoin` exports the dropped transactions first | 13, 18; `test_lost_city`; `RedoExportTest` |
| An old, empty or damaged disk is detected; a failed flush stops storage | 12, 15; `CrashTest`, `RedoTest` |
| Wall clocks do not affect safety; without an etcd majority the primary stops and resumes | 20 |

Not covered: monotonic clocks of unequal rate (the simulator's have equal rates), and whether a real disk honours a flush.

## New in version 0.2.0

| Claim | Covered by | In the histories |
|---|---|---|
| The promises hold while one writer runs all short transactions | `SharingTest`; simulator | In run 1, a.1 committed 399,077 transactions and the others 309 before the first fault. The runs kill a.1 25 times |
| A large transaction is atomic and serializable, also through kills | `test_large_transactions.py`, `SlicedExecutionTest`; simulator | All runs |
| Combined lease renewals keep one writable site | `CombinedRenewalCountsFromBeforeItsRequest`; 9, 20 | Every failover; the paused primary of run 2; the partitions on separate machines |
| A lost page write is never served, also after a restart | `test_storage_detects_its_lost_page_write` | A separate trial, below |
| Commits slow down to the speed of apply, so a slow disk does not lengthen a takeover | `test_slow_apply.py`, `BacklogLimiterTest` | Run 3: a takeover in 0.44 s after 4 s with b's data files at 60 MB/s |
| Apply buffers the changes of cold pages | Simulator | Run 6, and the runs on separate machines |
| `bench` says when the offered rate was not met | | It said so in all 7 runs |
| `seed` omits unused pages; the history drops old epochs; data of 0.1.0 opens; the memory bound; the idle lag | Not audited | Not exercised |

## README and docs

| Page | Claim | Covered by |
|---|---|---|
| README | The two commands work | The stages `demo`, `unit` and `process` of `.ci/run` |
| | The commands of "try it yourself" | Tried |
| | Up to 8 instances | Simulator (1 to 8) |
| Clients | psql, pgbench, psycopg and pgJDBC work unmodified | `tests/drivers` |
| | 57P03 at start-up; sessions end on demotion and survive a promotion; SIGTERM drains | `ConnectionTest`; `test_sessions_of_the_old_primary_end_and_those_of_the_new_one_can_write`; `test_monitoring.py` |
| | SCRAM, read-only users, changes apply at the next login, TLS for remote clients | `ScramTest`, `ConnectionTest`, `TlsTest`, `test_security.py` |
| | One round trip never gives 40001; only changed results conflict; contended rows queue | `test_psycopg.py`, `TransactionTest`, `reservation_test.cc` |
| | Interactive transactions stay serializable through instance faults and a failover | `test_interactive_transactions.py` |
| | Each outcome has its SQLSTATE | `EachCommitOutcomeHasItsSqlstateAndNoSuccessTag`, `check_errors_are_documented` |
| | The table of variables; 10,000 prepared statements | Tried |
| | Limits on connections, stalls, messages and transactions | `test_limits.py`, `ConnectionTest`, `TransactionPastSizeLimitGives54000`, mostly with lowered limits |
| SQL | Results, types and SQLSTATEs equal PostgreSQL 15's; the rest gives 0A000 | `tests/sql`, `test_protocol_differential.py` |
| | Key conditions read part of the table; compression | `KeyConditionsReadFewPages`; `CompressionTest`, `CompressedRowTest` |
| | COPY reads what PostgreSQL reads | `test_copy_data`, `CopyTest`; the variants below |
| | Limits | `EnforcesSizeLimits`, `BoundsMemoryOfSortAndGrouping`, `QueryParserTest`; tried: columns, key size, tokens, nesting |
| Operations | The deployment steps, with the package's contents and without `ca.key` on the servers | `test_deployment.py`, `test_topologies.py` |
| | Every runbook | `test_runbooks.py` runs its commands |
| | Refusals, dry runs and exit statuses; interrupted commands finish | `test_role_commands.py`, `test_command_line.py`; 17, 18 |
| | Automatic failover after a dead, failing or hung disk, a pause or isolation, but not after a cut between a and b | 6, 8, 9 |
| | With two witnesses, c keeps a majority after the loss of the city | Tried: c stayed a standby, and was promoted without `--sites-off` |
| | `status` waits at most 0.8 s | Tried: 0.82 to 0.83 s with one, two or three sites paused |
| | Retention, and a full disk | 16; `test_full_disk` |
| Configuration | Keys, units and error messages | `ConfigTest`, `UnitsTest`; the variants below |
| | Other numbers of sites than three; IPv6; host names | `test_topologies.py` (1, 2 and 4 sites) |
| | Private credentials; authentication of internal ports and etcd | `CredentialsTest`, `AuthenticationTest`, `test_etcd_member.py` |
| | A restarted etcd member rejoins as a new one | `test_etcd_member.py`; 12 |
| | `redoguard dev` | `test_dev_cluster.py`, `LinkProxyTest`, `ClusterLayoutTest` |
| Monitoring | Health checks, metrics and alert rules | `test_monitoring.py`; tried: every documented metric is exported |
| Formats | Stored data of this version opens | `tests/compatibility`. No test compares the tables of offsets with the code |
| Architecture | No two directories depend on each other | `scripts/lint layers` |

Not run: the systemd units under systemd (the test runs their command lines), and the largest sizes, such as a record of 3 GiB.

## Findings in version 0.1.0

| Finding | Fix |
|---|---|
| **A lost page write on the primary gave a wrong answer.** A balance of 110 read as 100, and a commit on top of that was acknowledged. Both standbys then stopped, and `status` advised seeding them, which would have erased the only right copies | Storage remembers the checksums that it wrote. For a loss from before its restart, `status` names the primary, `seed` refuses, and a runbook exists |
| **`rejoin --export` replaced an existing file**, the only copy of an earlier tail. The runbook uses fixed names | It refuses a file with other content |
| **One more instance than the database has threads stopped all commits** | That instance leaves the site and logs why |
| No runbook covered a city whose machines never return, so site c stayed without etcd for good | The runbook "Destroyed city" |
| A switchover right after another one was refused in 80 of 801 attempts, with the advice to fail over | It judges the primary's current status, not the last poll |
| Restarting every process to renew the certificate caused a failover | Documented |
| The README said that storage needs io_uring and direct I/O; both have a fallback | Corrected |
| A clock's failure was said never to allow an acknowledgement; that holds only if the synchronous standby was promoted | `docs/guarantees.md` says so |
| No fault test used `FOR UPDATE` | `test_interactive_transactions.py`. A longer variant passed with 3,170 commits and 24 faults, 9 of them failovers |
| Test code made `apply`, `snapshot` and `storage` depend on `simulation` and back, and `disk` on `cli` | `simulated_environment/` and `fault_injection/` |

[dependency-review.md](dependency-review.md) has four more.

**Is a lost page write a broken promise?** The promises cover crashes, pauses and partitions; a disk that reports a write as durable
and drops it breaks a stated assumption. Complete detection would need a durable map of page SCNs that is flushed before each
checkpoint, or a read after each write, on the disk that already limits throughput. Neither was built. The table in memory costs no
I/O and covers the likely case, a page that is evicted and read again. After a restart of storage the wrong answer remained possible,
until [lost-page-writes.md](../decisions/lost-page-writes.md).

## Version 0.3.0

Commit `739164c`, with all sites and clients on 30 cores of one machine. Each run offered 60,000 payments/s on 2,400 connections and
1,000,000 accounts, with the recorder and checks of `tests/history` and a checkpoint every 5 s. Run 1 had 3 instances per site and dedicated
cores; the others had 4 and shared cores. The verification of earlier runs overlapped runs 2 to 10, and the simulator and a build the first of them.
Runs 6, 7 and 9 used `redoguard_faulty`, which loses unflushed writes. Each run was made once, after one trial of the driver at 300/s.

A further client, which is not in the repository and was not tested against a mutation, incremented 4,000 rows per transaction. On
random instances it read them before and after a sum of all accounts, and required one value, the initial sum, and a current answer on the primary.

| Run | Data on; characters | Faults | Count; promotions | Confirmed bench payments | Achieved |
|---|---|---|---|---|---|
| 1 | Disk; 4,000 | a.1 killed, paused and its link late; both appliers, the receiver and a's storage killed | 7; 1 | 1,061,446 | 42,921/s for 25 s |
| 2 | tmpfs; 400 | Instance 1 killed with its storage, 3 times; storage and the primary site killed and paused; a switchover | 9; 6 | 1,634,813 | 32,037/s for 51 s |
| 3 | tmpfs; 400 | One-way cuts of the primary in each direction, from one site or both; a full cut; 2 etcd members restarted | 8; 4 | 2,022,189 | 42,957/s for 47 s |
| 4 | tmpfs; 400 | a.1, both appliers, the receiver and c.1 killed and paused; 4 late links, the last with kills of peers and storage | 18; 1 | 2,798,172 | 57,548/s for 49 s |
| 5 | tmpfs; 1,000 | a.1 and c.1 killed; c isolated, b and a killed, c promoted by force | 4; 1 | 1,057,622 | 41,753/s for 25 s |
| 6 | Disk; 1,000 | Torn writes and a kill of b, of a, and of all sites together; hung data files; the applier killed | 5; 1 | 909,510 | 30,040/s for 30 s |
| 7 | tmpfs; 400 | With a 64 MiB cache and uniform accounts: each applier killed, one paused; torn writes and a kill of a | 6; 1 | 538,929 | 13,908/s for 39 s |
| 8 | tmpfs; 400 | a.1 and its storage restarted within a lease, 5 times, twice with a.2 paused; a.1 paused; etcd members paused and restarted | 10; 0 | 1,737,457 | 45,483/s for 38 s |
| 9 | tmpfs; 400 | 29 random delays, caps and cuts of instances' links; during them, 3 kills each of the receiver and the primary's storage | 35; 3 | 2,391,324 | 59,196/s for 40 s |
| 10 | tmpfs; 400 | One-way cuts of the primary for 0.4 to 1.25 s, in each direction | 10; 3 | 1,939,490 | 49,429/s for 39 s |
| 11 | tmpfs; 4,000 | a.1, the applier and the receiver killed; 2 late links; a one-way cut | 6; 1 | 1,701,535 | 53,885/s for 32 s |

**No check failed** in these 118 faults, 17,792,487 bench payments, 32,230 commits and 27,030 reads of the checker, 1,208 large commits and
595 scans. No process exited unexpectedly, and `verify` found identical pages after every run. The rates include the outages. **Only runs 4, 9
and 11 dropped no payment in the client.** The simulator passed 5,000 new seeds on the same source: 91000000 to 91001999 and 92000000 to 92002999.

Run 5 lost 111,221 confirmed bench payments, all in the reported tail, whose SCN `status` had named before the loss. The export of b holds exactly
those, and that of a also 2,400 unacknowledged ones. The reported lag was 0.64, 1.22 and 1.80 s at 0.50, 1.08 and 1.66 s after the cut.

These claims are new, or were missing from the lists above:

| Claim | Covered by | In the histories |
|---|---|---|
| A primary that sends but does not receive cannot keep delaying a takeover | `StandbyTakesOverFromAPrimaryThatSendsButDoesNotReceive` | Gaps of 1.40 to 1.64 s in 4 takeovers; 1.19 to 1.30 s in 3 with the opposite cut |
| A standby releases only expired leases, and a restarted primary waits for them once | `RestartedPrimaryWaitsOnlyOnceForTheLeaseOfAKilledInstance` | 7 releases, 2 with an instance paused. Gaps of 1.35 to 1.52 s in run 8 |
| A deposed primary with paused storage refuses commits | `DeposedPrimaryWithPausedStorageRefusesCommitsImmediately` | A gap of 0.95 s in run 2 |
| Frames that are sent again after a route change are stored once | Simulator | 1,003 route changes. One late link caused a gap of at most 0.03 s |
| Batched page lookups and fewer pending page writes change no result | `ProgramRunnerTest`, `PageWriterTest` | All runs; run 7 |
| An etcd member rejoins also after a lost response | `test_etcd_launcher.py` | 8 rejoins; no loss of a response was injected |
| Stalled apply refuses commits, and its runbook resumes them | `test_stalled_apply` | Not exercised: the hang of run 6 lasted 1.5 s |
| `dev up` waits for every instance of a restarted cluster | `test_dev_cluster.py` | Not exercised |
| A new epoch starts 2^32 above the cut; a switchover keeps everything | `check_scn_is_commit_order` checks the order; 17 | 22 promotions; run 2 |

Power loss was [checked on separate machines](separate-machines.md#runs-of-version-030).
Also not exercised: maximum availability; cancellation; `wait_for_scn`; full, old and empty disks; lost
page writes, although their index changed; clocks; the memory figures; and the commands of the README.

The commits from `b7aa78b` to `739164c` were read, without finding a way to lose data, give a wrong answer or have two primaries. Three outdated
sentences in the documents were corrected. None of the commits edits `tests/faults` or `tests/history`. `0a3ef48` turns off the store's repeated
requests and outdated reads in three timed simulator tests that `9bda444` had just added, so their time limits hold only without those; random seeds
keep them. `3b39b60` starts two of those cuts later, so that a pending write of the record cannot hide the defect.

These observations affect only availability:

- **Scheduling delays do change routes.** Site a logged 8 to 24 route changes before the first fault of each run, about 2 per second under load in
  run 11. Each sends the unacknowledged frames again. Version 0.2.0, with its wider margin, was not compared.
- **A cut of a peer's link stopped commits for 0.53 s**, twice in run 9, while a.1's own link was late or cut. That matches the 500 ms before a change of the relaying peer.
- **The etcd launcher also waits 15 s after a removal that etcd has refused.** If a second member fails then, the majority returns that much later.
  This was found by reading, and not reproduced.

## Histories of version 0.2.0

Commit `ffe08c1`, with all three sites and the clients on one 32-core machine. Each run offered 60,000 payments/s on 4,000
connections and 1,000,000 accounts, under `scripts/check-history`, with dedicated cores and a checkpoint every 5 s. Runs 3 and 6 used
`redoguard_faulty`, which loses unflushed writes. The verification of earlier runs overlapped the load of runs 2 to 7, most in run 4;
run 7 repeats it on a less loaded machine.

A further client, which is not in the repository, ran large transactions beside the payments. Two sessions updated the same 6,000 rows,
one changed single rows among them, and two replaced 3,000 rows each, with INSERT and with COPY after DELETE or TRUNCATE. Each
transaction also inserted its number into a log table, and was sent again after an unknown outcome. A reader on every instance required
the rows to match the logs of its snapshot, and all snapshots to be prefixes of the final state and of each other. It also required a
current answer on the primary, and on a standby after `wait_for_scn`. That client was not itself tested against a mutation.

| Run | Data on | Faults | Promotions | Acknowledged bench payments | Achieved | Checker commits; reads | Large commits; reads |
|---|---|---|---|---|---|---|---|
| 1 | Disk | a.1 killed 3 times, paused, its link late and cut; the applier, a.3 and a's storage killed | 1 | 2,366,006 | 53,727/s for 44 s | 3,325; 2,639 | 355; 1,046 |
| 2 | tmpfs | The receiver killed twice and paused; a.1, b.1, c.1, an etcd member and the storage of b and c killed; 2 cut links; a switchover; the primary site paused | 2 | 2,469,256 | 49,401/s for 50 s | 2,623; 2,111 | 374; 900 |
| 3 | Disk | Torn writes and an exit of the storage of b, then of a; slow redo of a.1; slow data files on b; a.1 and b.1 killed | 1 | 1,102,587 | 32,407/s for 34 s | 1,305; 1,639 | 217; 630 |
| 4 | tmpfs, 400 characters | 8 kills of a.1 alternating with 8 of other instances; then a.1 and a's storage together | 1 | 1,371,727 | 28,603/s for 48 s | 1,877; 2,211 | 604; 816 |
| 5 | tmpfs | a.1 and c.1 killed; c isolated, b and a killed, c promoted by force | 1 | 1,594,125 | 48,625/s for 33 s | 1,820; 1,286 | 89; 247 |
| 6 | tmpfs, a 128 MiB cache | The applier, the receiver, a.1 and each storage killed; all of a and b killed together | 1 | 595,588 | 15,535/s for 38 s | 1,298; 2,407 | 219; 845 |
| 7 | tmpfs, 400 characters | As run 4 | 0 | 2,340,739 | 57,974/s for 40 s | 4,489; 3,857 | 1,346; 1,229 |

**No check failed** in these 77 faults, 11,840,028 acknowledged payments and 3,204 large commits, and `verify` found identical pages on
all three sites after every run. 66 attempts of large transactions ended with an unknown outcome, some of them on a connection that was
already closed. The rates include the outages. **Only runs 1 and 7 kept up with 60,000/s through their faults**, run 1 until its
failover after 30 s; it then achieved about 40,000/s, with the synchronous standby 30 ms away. The others dropped payments in the client.

Run 5 lost 103,277 confirmed payments, all after the reported SCN, which `status` had also named before the loss. The export of b holds
exactly those. The export of a holds them and 4,000 unacknowledged ones, which their clients sent again to c. The large transactions
ended before that loss.

In a trial without load, the primary's disk dropped 10 page writes, and all processes were restarted twice. Each time, 9 of 40 sampled
rows failed with XX001 and 31 were right, among them one of the 10 changed rows. None was outdated, and `status` named the damage.

| Claims | Evidence in these records and those on [separate machines](separate-machines.md#runs-of-version-020) |
|---|---|
| 1: durability, dependencies, refusal without the standby, protected reads, unknown commits | All runs. Unflushed writes were lost in runs 3 and 6 and on separate machines |
| 2: snapshots, commit order, monotonic reads, `max_standby_lag`, `wait_for_scn` | All runs |
| 2: the reported lag | One `status` in run 5: 1.66 s, about that long after the cut |
| 3: one writable site; a paused instance or site is fenced | All runs; runs 1 and 2, and separate machines |
| 4: the reported tail and its export | Run 5, and separate machines |
| Maximum availability, cancellation, full, old and empty disks, seeding, wall clocks; the README and docs | Not exercised; the tests above cover them |

These observations affect only availability:

- **The loss of an instance together with its storage takes over 1 s.** The gap was 1.34 s in run 4 and 1.89 s in run 7, where the
  storage returned first and a reopened. A killed instance cannot release its lease, so the new epoch waits for its expiry. The loss
  of the storage alone took 0.21, 0.44 and 0.25 s, and the paused primary site 1.22 s.
- **CPU overload still makes a healthy instance leave the primary** for 2 s, "because only this instance's redo writes exceed 200 ms":
  once in run 2 and twice in run 4, on tmpfs.
- **Overload lengthens the gaps.** The switchover of run 2 took 0.78 s, and a kill of the applier in run 4 took 2.9 s. None of the 16
  single kills of run 7 took more than 0.4 s.

## Histories of version 0.1.0

Commit `7948c74`, with all three sites and the clients on one 32-core machine, and 60,000 payments/s offered. Runs 1 and 2 inject a
fixed list of faults with `redoguard dev` under `scripts/check-history`, on the release binary with dedicated cores and 4,000
connections. Runs 3 to 5 are one round each of `scripts/fault-mix`, on shared cores with the disk that injects faults. The
verification of one run overlapped the load of the next.

| Run | Data on | Faults | Promotions | Acknowledged bench payments | Achieved | Checker payments, reads |
|---|---|---|---|---|---|---|
| 1 | tmpfs | 2 instances, a receiver and 2 storage services killed; an instance paused; a late link; a cut link | 1 | 2,311,685 | 50,548/s for 46 s; 56,755/s for the first 38 s | 8,170; 3,466 |
| 2 | Disk | An instance, a receiver and twice a storage service killed; a switchover | 2 | 1,104,624 | 40,423/s for 27 s | 2,509; 1,071 |
| 3, seed 101 | tmpfs | A kill, 2 degraded links, a full disk, a switchover | 2 | 997,412 | 50% of the offered payments | 6,010; 2,739 |
| 4, seed 102 | Disk | A kill, a degraded link, 3 isolated sites, 2 disk faults | 2 | 608,806 | 37% | 1,736; 1,443 |
| 5, seed 103 | Disk | A kill, a pause, 2 degraded links, an isolated site, 3 disk faults | 1 | 694,886 | 45% | 2,670; 1,527 |

**No check failed** in these 33 faults and 5,717,413 acknowledged payments, and `verify` found identical pages (run 2 ended with the
storage of b down). The rates include the outages. **Only run 1 held 60,000/s**, between its faults; in the others the system was
overloaded throughout. The primary's dead storage caused gaps of 0.31 s in run 1 and 0.28 s in run 2, and the switchover 0.23 s.

These records and those on [separate machines](separate-machines.md) were checked against each claim about the promises:

| Claims | Evidence in the records |
|---|---|
| 1: durability, dependencies, refusal without the standby, protected reads, unknown commits | All runs. Power loss only on separate machines |
| 2: snapshots, commit order, monotonic reads, `max_standby_lag` | All runs |
| 3: one writable site; a paused instance is fenced | All runs; run 1 |
| 4: the reported tail and its export; an empty disk is detected | Only on separate machines, at 2,000/s |
| The other two protection modes, cancellation, the reported lag, `wait_for_scn`, old and damaged disks, wall clocks; the README and docs | Not exercised; the tests above cover them |

Two observations affect only speed; [control-plane.md](../decisions/control-plane.md) follows up the first:

- **Overload makes healthy instances leave the primary.** In runs 1 and 3, on tmpfs, instances left for 2 to 8 s "because only this
  instance's redo writes exceed 200 ms", although no fault was aimed at their redo writes. In run 3 only two of four remained at times.
- **Verification is slow.** The benchmark read back the 2,312,944 payments of run 1 in about 160 s, and the checker scans them again.
  That limited the number of runs.

## Input variants

| Input | Variants | Result |
|---|---|---|
| Configuration file | 24 | 19 as expected. 5 are refused with line and cause: bare CR line ends, a Markdown fence, a no-break space, an empty value, an empty file |
| Users file | 10 | 8 as expected. Bare CR line ends are refused with the line; an empty file has no users |
| CSV for COPY, beside PostgreSQL 15 | 75 with the original | 67 give the same rows or SQLSTATE. 7 give 0A000 with line and column (dates other than ISO 8601, NaN, Infinity). 1 gives another of its two errors. None gives other rows |

## Edits of fault tests

| Commit | Edit | Verdict |
|---|---|---|
| `e2554bd` | Cut links heal later in 11 and 18 | As strict: the standby now really lacks the commits |
| `c983587` | Only changes of the primary site count as promotions | Stricter |
| `84abda7` | The operator confirms a restarted site without its peer; the foreign site is emptied before its seed | As strict: no loss is allowed, and the unaided case remains with a paused primary. The refusal of `--discard-data` for a foreign site had no assertion; `e0b0383` adds it |
| `62cae3b` | 2 judges latency by redo thread | Stricter: the minimum, not the median |
| `38d84f3` | Named pause points in 5, 7 and 18 | Stricter. Rates up to 1,000/s keep their accounts and connections |
| `e0b0383` | Scheduling on small machines | No limit or workload changes |
| `f368006` | A crash fails the test; two assertions on `status` became waits | Stricter on crashes. The waits are for states that only an operator's command ends |
| `f80c51b` | Incompressible data in 16 and 19 | Restores the sizes that compression had shrunk |
| `68de33d`, `e9554e7` | A log line; parallel queries in the checker | No check changes |
| `907b688` | 19 moves its rows on three connections, because it timed out on 2 cores | As strict: the same rows, moves, generations and timeout, with concurrent splits and at least 40 s of scans |
| `b33e5d4` | `LostPageWriteStopsApply` lets a commit point pass a change whose page is not read yet | As strict: the page is never served, the checkpoint stays, and a second successor is checked too |
| `ddd4f82`, `f206357` | New tests of slow apply and of large transactions | They change no existing test |
| `ffe08c1` | The slow data files of `test_slow_apply.py` take 1 MB/s instead of 4 | As strict: the load and the bound are the same, and without pacing the backlog would grow faster |

The changes to protocol components from `ed08099` to `e9554e7` were also read, without finding a way to lose data or give a wrong
answer. That reading missed the damaged page in the double-write file which `ddcd180` then fixed.
The second audit did not review the protocol code.
