# Verification accepted a directory with only an abandoned series

| | |
|---|---|
| Found by | The tester of the fixes, a model |
| Symptom | After a forced promotion, `--verify` printed "the directory holds no complete backup" and exited with 0 |
| Cause | `verify_directory` counted abandoned series, which `restore` uses only with `--series` |
| Fix | Verification, restore, expiry and the summary all use `Series::is_restorable_by_default` |
| Test | `VerificationFailsIfOnlyAnAbandonedSeriesIsRestorable` |
| Cost | `--verify` also exits with 1 for an intact directory that is kept only for its abandoned series, and does not compare its pages with the redo |
