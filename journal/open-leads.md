# Leads that nobody has confirmed

The testers, all models, left these. Each comes from reading unless it says otherwise.

| Area | Lead |
|---|---|
| Exports | Seen once in 9 runs, whose output is lost, and not in 18 later ones: both seeds of the runbook for a commit on an outdated page exited with 0 and wrote no export |
| Exports | Seen once: `rejoin` just after a site's start discarded its export of 78 s because the site record changed, and then timed out. The export of one 2.3 GiB transaction took 10 GiB of memory, and automatic exports run inside storage |
| Page SCNs | Upgrades and outdated files were tested independently, but not single lost sectors of the table, or a kill inside its migration |
| Backups | `--follow` only logs that a base backup cannot be checked, so `status` omits it. A base backup from before the repair of an outdated page still restores that page |
| etcd | A stale heartbeat made a member with an old disk panic, under a discarded variant of a fix. A reachable learner that is never promoted may block other members |
| Commit path | A long forwarded transaction whose redo is recycled may get 08007. Seen once: `no valid lease` on a healthy instance while the coordinator was paused repeatedly |
| Commit path | Seen once in 11 runs: a one-row UPDATE waited 15 s behind a large transaction on other tables. The eviction at a round trip of 0.2 s between instances has no independent test under CPU overload |
| Snapshots | `can_keep_unprotected_point` skips its check of a storage restart if the membership tokens are equal, which an old disk might cause |
| SQL | Seen: `int2[] \|\| int4[]` in a catalog query gets 42846 |
| Apply | Without readers, the 16 MiB of small records that are being applied could wrap the history of a cache below about 100 MiB, and a first read would then get 72000 |
| Status | Seen once, with TLS at a load average above 200: all sites were `unreachable` while commits worked |

Still unexplained from earlier records: [different rows in a final read](bug-5.7-inconclusive-final-read.md) and a
[handoff of 27 s](bug-5.11-slow-handoff.md) did not reproduce, and the code of [five earlier runs of seeds](bug-5.4-untraced-seeds.md) is not in the history.

## Fixes without an independent test under their own fault

The testers only read these, or ran them without a new variant of the fault: 1.14, 1.15, 2.14; degrading during a large frame; placement beside a late link; the loss time after a fork; DROP with a damaged page; and the later fixes for the testers' own finds.
