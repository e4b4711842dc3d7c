# A repeated backup forgot the damage that its predecessor had found

| | |
|---|---|
| Found by | The tester of the fixes, a model |
| Symptom | A command was killed after it had logged a damaged file. The next one exited with 0, and `restore` failed |
| Cause | The check began with the newest base backup, an increment that shared a redo file of the previous one |
| Fix | If the newest base backup is an increment, the check begins with the previous one |
| Test | `test_increment_that_may_share_a_damaged_file_is_replaced[existing]` |
| Cost | Each command reads the redo of one more base backup. Only `--verify` finds damage in older shared files, as after a second such kill or an expiry |
| Rejected | Reading each file before it is shared, which would stop `--follow` for as long as it takes to read the redo of a day |
