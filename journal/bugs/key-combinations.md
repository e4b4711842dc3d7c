# Key lookups with arrays stalled a writer and took unlimited memory

**Found by** the client tester, a model.

**Symptom.** `UPDATE ... WHERE ledger IN (100 values) AND id = ANY ($1)` with 60,000 elements got its instance evicted. A SELECT of 0.5 MB with 600 alternatives `id = ANY ($1)` took 4.3 GiB.

**Cause.** The scanner copied all elements, built all combinations and sorted them. It metered neither the copy nor the sort, and counted only the bytes of the keys. The planner cannot know an array's size.

**Fix.** `KeyCombinations` stores and sorts each column's values, counted and metered, and produces one combination at a time. Unique keys are looked up in batches of 4,096.

**Tests.** `LookupStoresTheValuesButNotTheirCombinations` gets 54000 with the previous scanner. `SortIsMetered` checks the new class.

**Cost.** A value counts with 32 bytes of overhead, so one statement can list about 6 million integers instead of 33 million. Combinations no longer count.
