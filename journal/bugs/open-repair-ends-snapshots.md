# The repair of a page ends snapshots (open)

**Found by** a tester, a model: a snapshot of 15 s got 72000 when it read a page that was damaged, changed and repaired after it began. Snapshots younger than 5 s end at any repair that restarts apply.

**Cause.** The damaged page was this site's only copy of the snapshot's version. The other sites do not know of the snapshot, and have overwritten that version before the damage is noticed. Redo has no before-images.

**No fix was built.** The old snapshot would need every site to keep versions for the snapshots of every other site. The young ones would need a running applier that accepts a newer page, which is a
[new state](../decisions/page-repair.md) in its cache, change buffer, history and handoff log. The result is an error, never another state.

**Test.** `YoungSnapshotSurvivesARepairThatRestartsApply` is the expected failure, in the simulator. One for the old snapshot, on real processes, got 72000 in 28 of 30 runs, so it cannot be a strict expected failure. In the other two the snapshot survived, probably because the repair fetched the page before `page_scn_limit` had passed its change.
