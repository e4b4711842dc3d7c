# A long snapshot did not survive a handoff after a format

A reviewer, a model, found that an [earlier fix](paused-readers.md) had weakened `SurvivesHandoffsUnderLoad`. Its original workload got `kSnapshotTooOld` with 109 of 300 seeds.
The product was at fault. The workload is restored and runs 10 seeds. None of 300 fails, with `min_bulk_format_size` of 0, 200 or 2048.

| Cause | Fix | Test |
|---|---|---|
| A successor recognized an inherited snapshot only by an SCN below `page_scn_limit`. For another one it wrote pages for 5 s without copying their versions | Every snapshot that is listed before the first commit point is inherited | `SuccessorCopiesVersionsAtOnceIfNoStoredPageIsNewerThanTheSnapshot` |
| Recovery saved no before-image for any format | It omits only those of formats from the handoff log, which drops the versions between two formats | `SurvivesAHandoffRightAfterFormats` |
| The handoff log received a format before the replaced version was copied | The log ends before such a format | The same |

**Cost.** While a long snapshot is open, the handoff log can trail by the copy of 1,024 pages per worker. Short snapshots that are open at a handoff get their versions copied too. Neither was timed.

**Failed attempt.** The second fix alone left 106 failing seeds. Formats mattered mostly because their pages are written early.

**Not covered.** A version is still lost if the handoff log combines its next change before it is copied. The guarantee requires the copy.
