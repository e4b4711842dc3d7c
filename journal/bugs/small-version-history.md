# A version history of two entries lost snapshots

| | |
|---|---|
| Found by | The history tester, a model |
| Symptom | With `cache_size=4MiB` and `apply_threads=64`, a bulk change ended open transactions with 72000 |
| Cause | Each worker had a ring of 16 KiB, which two formats overwrote before apply could wait for their copies |
| Fix | Each worker gets at least 256 KiB |
| Test | `SnapshotSurvivesWithTheSmallestCacheAndTheMostApplyThreads` |
| Cost | Up to 15 MiB more memory if `cache_size` is below 1 MiB per apply thread |
