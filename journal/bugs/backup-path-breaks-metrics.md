# A backup path that is not UTF-8 broke all metrics

| | |
|---|---|
| Found by | The operator tester, a model |
| Symptom | After `backup --follow` into a directory with a GBK name, Prometheus rejected every instance with "invalid UTF-8 label value" |
| Cause | The label `directory` held the bytes of the path |
| Fix | The label has U+FFFD for invalid bytes, as `status --json` does. The label `id` keeps such paths distinct |
| Test | `test_metrics_replace_invalid_utf8_in_a_backup_path` |
