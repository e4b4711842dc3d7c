# Documented limits of the operator's commands

A model judged the limits of 0.4.0 that concern role commands, exports, `seed`, `verify` and upgrades, and that admit lost data, a wrong answer or a hang. The judgements come from reading.

| Limit | Result |
|---|---|
| L17, L18: a commit that no disk holds is lost, and old disks need `--accept-data-loss` | No fix exists. Such disks have the same bytes as in a run without that commit, so no command can restore it or exclude it |
| L19: the runbook for a lost page write replaces the intact standbys | Storage now [detects the loss](5.14-lost-page-and-page-scn.md), and `verify` [records what it finds](verify-forgets-outdated-page.md). The old runbook remains for a primary that has already committed on such a page: both commits were acknowledged, and only the application can merge them |
| L20: damaged pages are not repaired in place | No row is lost or wrong. A read fails, a seed repairs the site, and no seed erases the last intact copy. A frame that is damaged on every site has no copy |
| L28: one branch of a fork is only exported | No fix exists. The branches can spend the same balance, so they have no common serial order |
| L32: an export omits unreadable redo | [Fixed](5.15-rows-of-recycled-redo.md) for recycled redo. Damaged redo fails the command, which then removes nothing |
| L32: `omitted_columns` | Either no site has the value, or the transaction did not change it, so that the kept history or an earlier line of the export has it |
| L32: rows without `values`, or in hexadecimal | See the [leads about exports](export-leads.md) |
| L33: a lagging site needs a seed after 2 GiB free or 700 epochs | The primary keeps every commit. Without the first bound, an absent site would fill the disk and stop commits. The second bounds the size of the configuration record; that seed exports all retained redo |
| L39: a database seeded underneath a missing volume | Storage exits when the volume is mounted, and refuses to start while it hides the database, so nothing is lost |
| L45: an upgrade stops all sites and cannot be undone | A planned outage. The refusal keeps an earlier release from misreading the data |

## The script for a second forced promotion

A reproduction from an earlier review did not end within 200 s. That is no hang. Its outcome depended on random numbers, so it repeats the scenario seven times if it finds no violation, and each
attempt takes 33 s, of which 21 s are fixed sleeps. On 0.5.0 it passed after about 230 s.
