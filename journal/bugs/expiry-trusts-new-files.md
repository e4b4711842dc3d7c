# Expiry trusted the files that its own command had written

| | |
|---|---|
| Found by | The tester of [the first expiry fix](expiry-deletes-last-intact-base.md), a model |
| Symptom | A bit flipped in a full base backup while `--follow --expire` copied it. The intact earlier one expired, and no restore worked |
| Cause | The file check covered only the files that existed when the base backup began |
| Fix | With `--expire`, the check starts again when a base backup is complete. The next periodic base backup waits for it |
| Test | `test_expiry_verifies_the_files_that_the_same_command_has_written`; that wait has no test |
| Cost | `--follow --expire` reads each new base backup, and the files that it shares a second time |
