# A restart during the replacement of a damaged base backup hid the damage

| | |
|---|---|
| Found by | The tester of the fixes, a model |
| Symptom | After a restart of `backup --follow`, `status` showed the backup as restorable for the rest of the full copy, but `restore` failed |
| Cause | The damage was recorded only in memory. The new command verified only the unfinished base backup, while its claim described the previous one |
| Fix | During a full base backup, the newest restorable one is verified too. A command keeps the failure from the previous command's claims until that check ends |
| Test | `test_restart_during_the_replacement_still_reports_the_damage` |
| Cost | `--full` reads the previous base backup during its copy, for up to 500 ms per step, but does not wait for the end of that check |
| Rejected | The check alone would report the backup as restorable until it reaches the damaged file. A flag in the catalog would change the stored format |
