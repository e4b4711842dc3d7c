# After all sites had moved, a backup archived nothing and nothing reported it

**Found by** a model's independent test of 0.7.0, which followed the manual.

**Causes.** `--follow` read the addresses once. A seed did not copy the claims of backups, so `status` lost the `Backup` line with the last old site. `status --check` ignored backups.

**Fix.** `--follow` reconnects when the addresses in its configuration file change, and repeats its warning every minute while it fails. A seed copies the claims of followed backups from the primary. `status --check` fails if one lags by over a minute.

**Cost.** After a reconnection the command verifies its older files again, as after a restart.

**Tests.** `tests/operations/test_backup_claims.py` and `FollowedBackupThatLagsFailsTheCheck`.
