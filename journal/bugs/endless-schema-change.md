# Repeated TRUNCATE restarted an online schema change without end

| | |
|---|---|
| Found by | A lead of a tester, a model |
| Symptom | A change never ended while its table was truncated and reloaded more often than one attempt took |
| Cause | The [restart after an abort](4.5-schema-change-40001.md) had no limit |
| Fix | The fourth attempt is one large transaction, for which TRUNCATE waits, as it does in PostgreSQL |
| Test | `test_a_schema_change_completes_although_its_table_is_reloaded_repeatedly` |
| Cost | Other writes wait for that attempt too |
