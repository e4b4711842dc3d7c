# Savepoints kept variables outside every memory limit

| | |
|---|---|
| Found by | The clients tester, a model |
| Symptom | With a `search_path` of 1 MB, 2,800 times `SAVEPOINT` and `SET` took 5.5 GiB |
| Cause | Each `SET` copies all variables, and a savepoint was charged without the copy that it keeps |
| Fix | The copies share their unchanged texts, and a savepoint is charged with the values that its parent does not share |
| Test | `SessionMemoryTest.VariablesOfSavepointsAreCharged` |
| Cost | One that sets a large value in each savepoint gets 53200 at the limit of all transactions |
