# Expiry deleted the last intact base backup

| | |
|---|---|
| Found by | A review of the backup code, by a model |
| Symptom | With a damaged newest base backup, `--expire` deleted the intact earlier one, so nothing could be restored |
| Cause | Expiry read only the catalog, and `--follow` ran it before its file check |
| Fix | `--follow` expires once the newest base backup is complete and verified. `--expire` alone, and `--follow` on a full disk, verify it before they remove a base backup |
| Test | `test_expiry_keeps_the_last_intact_base_backup` |
| Cost | An `--expire` that removes a base backup reads the newest one. A `--follow` that starts on a full disk expires, exits with 1 and must be started again |
| Rejected | A blocking check at the start of `--follow` would archive no redo meanwhile |
