# Leads about backups

The testers, all models, left these, and a model followed them up. The tests are in `test_backup_sources.py`.

| Lead | Result | Test |
|---|---|---|
| `redo dump --backup` reads a damaged file from before `--full` | Confirmed, also by the disk tester. A value was read from the series' redo first, and now comes from the base backup first | `test_dump_after_a_full_backup_reads_no_earlier_redo_file` |
| `--release` removes another machine's claim | Confirmed: it matched by path or identifier. It now removes one claim, that of the directory's identifier. Without a directory it refuses an ambiguous path, and `--backup-id` selects | `test_release_keeps_the_claim_of_another_backup_with_the_same_path` |
| A backup copies from a site whose apply has stopped at an outdated page | Confirmed while that site is the only source. The step now fails if the source reports that as its damage. The copy tester, a model, showed the same for a restarted site without an applier, which is now read only if no better site exists. That case, a mismatch that is found after the copy, and a seed still have no check | `test_backup_copies_no_pages_from_a_site_with_a_page_mismatch`, `PrefersASourceWithAnApplier` |
| A backup trusts a standby on an old disk | Not reproduced. An [earlier fix](backup-of-a-returned-city.md) covers it | `test_backup_does_not_trust_a_standby_on_an_old_disk` |

Three earlier finds had no test of their own. Each new one failed with this part of the code taken out:

| Test | Taken out |
|---|---|
| `test_backup_replaces_a_damaged_frame_that_spans_several_batches` | The deferral and the comparison of partial frames |
| `test_dump_names_tables_after_the_catalog_was_split_during_the_backup` | Applying redo to the catalog's pages |
| `test_backup_has_the_pages_beyond_a_shortened_data_file` | The page limit from the page SCNs |
