# 4.11: valid SQL or settings got an error, and a COPY error named no line

Found by the SQL and clients testers, both models. The tests are in `tests/sql/test_edge_cases.py`. No fix has a notable cost.

| Symptom | Cause | Fix |
|---|---|---|
| 42601 for `substring(x FOR 3)` | The grammar's own cast was taken for the notation `DATE $1` | That notation also has a type name with a location |
| `$1 <> 0 AND id > 100 / $1` gave 22012 | Keys were evaluated before their guard | Invariant conjuncts run first |
| 54000 for `octet_length(body) ... GROUP BY id` | Each group held the loaded value | It holds the reference |
| A constraint violation in COPY named no line | Only the parser set the context | The insert derives the line from its row count |
| `SET TIME ZONE INTERVAL`, `'1e3'`, `'0x10'`, `'fal'` and `transaction_read_only TO DEFAULT` were refused | Incomplete parsers | Accepted |
