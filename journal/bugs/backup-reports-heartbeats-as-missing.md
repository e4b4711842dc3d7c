# A complete backup reported that commits may be missing

**Found by** a model's test with the synchronous standby down.

| Cause | Fix |
|---|---|
| The target was the highest durable SCN, which can be that of a heartbeat that no standby received | Before it fails, the command looks for a record between its last SCN and the target, on each site that has set the target |
| Without a standby's applier, only the primary's page writes showed what was protected, which could be seconds older | The primary's applier reports the protected SCN too. Without any instance, what the primary and its standby both hold counts, as in `redo dump` |

**What remains.** A commit that the primary has flushed while its standby failed may have been acknowledged, and only the memory of its instance can tell. The command then still fails, as it must if that instance has ended.

**Tests.** `test_backup_without_standbys_fails_only_for_an_unprotected_commit` and `test_backup_does_not_take_equal_damage_on_two_sites_for_a_value[without_instances]`.
