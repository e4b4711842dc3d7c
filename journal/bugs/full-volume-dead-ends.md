# Four states that a full volume could not leave

**Found by** models: a tester of 0.7.0, the simulator, and leads from reading.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An asynchronous standby whose apply was behind filled its volume with redo, and never applied it, although the database fitted | Nothing limited its redo, so the pages of the next checkpoint had no space | Below the reserve, a stream accepts at most two segments above the checkpoint | `AStandbyWhoseUnappliedRedoFillsItsDiskCatchesUp` |
| `seed --discard-data` erased a site and then filled its volume | No check | The source's pages and referenced granules must fit into the target's free space, pages and segments | `test_seed_keeps_a_site_on_which_the_database_does_not_fit` |
| A seed onto a disk without space ended the storage service | The erasure removed the page SCN logs and allocated them again | It overwrites them with zeros | `ErasureForASeedNeedsNoSpace` |
| A primary whose disk was full of sparse segments stayed full | Relocations were refused like other writes | They are admitted, except into the half of the reserve that DROP TABLE needs on the primary and its synchronous standby | `RelocationFreesAFullDisk` |

**Rejected.** Counting all segments of the source for the seed: it retains redo for the lagging target until that is erased, so the refusal would never end.

**Wrong guess.** The first test of the standby wrote only short-lived values. Their deletion needs a reference horizon of further redo, which did not fit into the test's reserve, so it failed with the fix too.
A standby that lacks the space for its live data and that horizon still needs more space or a seed.

**Cost.** Below the reserve, a standby receives about 64 MiB per stream and checkpoint. A seed reads the source's value counters, and lists the target's pages if its free space alone is too small.
The check has no margin, and does not count the target's spare slots.
