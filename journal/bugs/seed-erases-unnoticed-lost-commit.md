# Three leads about exports

A model reproduced the first two on the unchanged programs.

| Lead | Cause | Fix | Test |
|---|---|---|---|
| `seed --discard-data` wrote no export for a commit that the primary's disk had lost | Only the target's applier noticed that, and only once the primary had changed the page again | The seed compares page SCNs and redo itself | `test_seed_exports_a_lost_commit_that_no_applier_has_noticed` |
| After an interrupted rewind and a second forced failover, recycled redo got no `FILE.rows` | The export skipped every site with the empty role, because its pages are of two histories | It walks those pages too. If the fences of the leaves leave a gap, it fails, and `FILE.rows.incomplete` also has the unreachable leaves | `ExportsTheRowsOfASiteWithAnInterruptedRewind`, `ExportsTheLeavesThatACopiedRootDoesNotReach` |
| `FILE.incomplete` and `FILE.missing` replaced earlier files | They were renamed into place unchecked | The earlier file gets a numbered suffix. Refusing, as for `FILE`, would make each retry fail | `KeepsEarlierIncompleteAndMissingFiles` |

Waiting for the target's applier was the first idea for the first lead. It fails for a site without an instance, and for a page that the primary has not changed again.
Comparing only after `discard-page-scns` would be cheaper, but nothing stores that fact, and a seed passes an outdated page on.

The process test that reproduced the second lead was not kept. It took 30 s, and under load the promoted site no longer had what the rewind of its setup needed.

**Cost.** A seed over an existing database makes both sites read the target's pages once more, without sending them. `--no-export` skips that.
