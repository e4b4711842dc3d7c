# Leads that nobody has confirmed

Seven testers, all models, left these. Each comes from reading unless it says otherwise.

| Area | Lead |
|---|---|
| Copies | A restarted seed keeps its set of skipped pages, a seed may skip a damaged page of a running large transaction, and a deleted automatic export may be written again after a restart |
| Status | Seen once, with TLS at a load average above 200: all sites were `unreachable` while commits worked |

Still unexplained from earlier records: the [final read of an audit](audit-of-the-commit-path.md), a [handoff of 27 s](apply-without-values.md), the [stalls on two cores](two-cores.md), and the
[untraced seeds of earlier runs](simulation-runs.md).

## Fixes without an independent test under their own fault

The testers only read these, or ran them without the fault: 1.1, 1.3, 1.9, 1.11, 1.14 to 1.16, 1.18 to 1.21; 2.1 to 2.4, 2.6, 2.8 to 2.11, 2.14, 2.15; 3.1, 3.3, 3.6, 3.7, 3.9, 3.10, 3.14, 3.15,
3.19 to 3.21, 3.25; most of section 4; and the fixes for the testers' own finds.
