# Three small differences from PostgreSQL

**Found by** the SQL tester, a model. Each test fails without its fix. **Cost.** A CSV line is scanned for line breaks; not measured.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A subquery of a grouped catalog query returned a value of a rejected row, not 42803 | The check of GROUP BY did not see the subquery's outer columns | They are its arguments | `test_subquery_reads_only_grouped_columns` |
| A COPY error after a quoted line break named too low a line | The parser counted rows | It counts those line breaks | `test_copy_error_counts_quoted_line_breaks` |
| `SET TIME ZONE INTERVAL '08:10'` got 22023 | The hours times 60 were no exact integer | The minutes are rounded, and must give the same hours | The `settings` case of `tests/sql/test_edge_cases.py` |
