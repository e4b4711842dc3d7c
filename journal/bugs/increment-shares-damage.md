# An increment shared a damaged file without reading it

| | |
|---|---|
| Found by | The review of [a restart that forgot damage](restart-forgets-backup-damage.md), by a model |
| Symptom | A file with a large value was damaged. The next `backup` exited with 0 and `status` showed it as restorable, but `restore` failed with a checksum mismatch |
| Cause | `reuse_values` shared the files of the previous base backup unread. Damage was found only as a side effect of `PageScnChecker`, which reads neither older redo nor the files of copied values |
| Fix | `FileChecker`, which `--verify` uses too, reads every older file that the newest base backup needs: pages, values and redo. It runs for 500 ms per step, so `--follow` keeps archiving. A new base backup is not complete, and a single run does not end, before it has finished. Damage starts a full base backup |
| Removed | Two partial checks that it replaces: the read of an unfinished base backup by `--full`, and the start of `PageScnChecker` one base backup earlier |
| Tests | `test_increment_does_not_share_a_damaged_older_redo_file`, `test_backup_copies_the_data_of_a_damaged_base_backup_again`, `test_following_verifies_its_own_files_before_an_increment_shares_them`, `FileCheckResumesAfterItsDeadlineAndReadsOnlyRequiredFiles` |
| Cost | Each start of the command and each increment reads about the size of the database from the directory, or up to three times that with many layers, plus the redo since the checkpoint. `--max-rate` does not limit it. One damaged page file now causes a full copy instead of the copy of its batches |
| Failed attempts | Beginning the page check one base backup earlier covered only the newest shared redo. Reading each file at once before it is shared would have stopped the archiving of redo |
