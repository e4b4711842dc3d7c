# Leads that nobody has confirmed

The testers, all models, left these. Each comes from reading unless it says otherwise.

| Area | Lead |
|---|---|
| Exports | Seen once in 9 runs, whose output is lost, and not in 18 later ones: both seeds of the runbook for a commit on an outdated page exited with 0 and wrote no export |
| Page SCNs | Nobody independent has tested the table, its manifest or their migration |
| Apply | Without readers, the 16 MiB of small records that are being applied could wrap the history of a cache below about 100 MiB, and a first read would then get 72000 |
| Status | Seen once, with TLS at a load average above 200: all sites were `unreachable` while commits worked |

Still unexplained from earlier records: [different rows in a final read](bug-5.7-inconclusive-final-read.md) and a
[handoff of 27 s](bug-5.11-slow-handoff.md) did not reproduce, and the code of [five earlier runs of seeds](bug-5.4-untraced-seeds.md) is not in the history.

## Fixes without an independent test under their own fault

The testers only read these, or ran them without a new variant of the fault: 1.5, 1.14, 1.15, 1.18; 2.14; 3.15, 3.19, 3.21; 4.4, 4.7, 4.10, 4.11; the stall of a returning standby; and the later fixes for the testers' own finds.
