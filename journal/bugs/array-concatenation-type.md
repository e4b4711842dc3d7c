# Concatenating arrays of two types got 42846

| | |
|---|---|
| Found by | The SQL tester, a model |
| Symptom | `int2[] \|\| int4[]` in a catalog query got 42846. So did arrays without a common type, where PostgreSQL gives 42883. `varchar[] \|\| name[]` had the wrong type |
| Cause | The right operand was converted to the type of the left one |
| Fix | Both are converted to their common type |
| Test | `test_array_concatenation_uses_the_common_element_type` compares 150 pairs with PostgreSQL 15 |
| Cost | None |
