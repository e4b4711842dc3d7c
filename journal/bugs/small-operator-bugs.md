# Three small bugs of holds, reloads and error codes

**Found by** models' independent tests; the first by reading.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| The backup credentials could replace the holds of `verify` and `rejoin` | A backup's checks used the same owner names | Every command with other credentials uses names that the filter refuses. The backup keeps its name, so that either side can be upgraded first | `ProtectsTheHoldsOfVerifyAndRejoin` |
| `reload` did not name a changed `export_key_file` or `data_directory` | It compared the descriptions for `status`, which omit what may differ between machines | It also compares those and `dedicated_cores` | `test_reload_and_stop` |
| `GRANT` on a built-in function got "does not exist" | The lookup knew only stored functions | 0A000 | `tests/sql/unsupported.sql` |
