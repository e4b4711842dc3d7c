# Leads about exports

The testers, all models, left these, and a model followed them up.

| Lead | Cause and fix | Test | Cost |
|---|---|---|---|
| A RENAME has `"changes":[]` | Catalog rows were not printed, so any dropped ALTER TABLE left no trace. It is now an `alter` with both definitions. The copy tester, a model, found that these at first lacked the value which ADD COLUMN gives to existing rows | `test_dump_describes_changes_of_a_definition` | A new operation in the output |
| A dry run accepts an `--export` file that the command refuses | It only created a temporary file. It now runs the export and discards it, so it also predicts damaged redo and values | `test_dry_run_refuses_the_export_files_that_the_command_refuses` | A dry run needs the time and the space of the export |
| A successor applier does not know which parts to retain | It skipped the parts before the checkpoint and those that the handoff log covered, so its next checkpoint released them and an export could get `changes_recycled`. The merger now reports skipped parts, and each handoff segment lists the retained transactions | `PartHandoffTest` | A new field in `HandoffSegment` |
| A repeated command takes any non-empty file for its export, and erases the transactions | It only tested the size. It now exports again, and requires each transaction in that file. Comparing bytes would not do, because a rejoin that has begun may have removed some | `test_repeated_command_accepts_only_a_file_with_its_transactions` | The repeated export |
| Forks can reuse the epoch number that names an export file | A promoted site took the other fork's file for its finished export, and then recycled the void redo. It now stores the epoch's identifier beside the files, and renames those of another one. Files of 0.5.0 have none, and count as current | `test_promoted_site_exports_beside_the_file_of_another_fork`, which creates the earlier files instead of running a second fork | One small file per epoch with an export |

**A row without `values`** after CREATE, INSERT and DROP in one transaction is unchanged. The format documents it, no committed state ever had that row, and the record holds only the final bytes of each page.

**A hexadecimal row** whose CREATE TABLE never reached the site is unchanged too. The transaction is void there, and the export keeps its bytes. Names and types are only in the missing record, so no reader can recover them.
A site that has the record exports the same transaction decoded when it rejoins. For the case that all those sites are destroyed, each thread would have to repeat a definition before its first row of a table. That changes the commit path, and was not built.
