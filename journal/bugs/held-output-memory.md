# Held output had no limit across connections

| | |
|---|---|
| Found by | A lead of a tester, a model |
| Symptom | After `ROLLBACK TO`, each connection that did not read held 69 MiB |
| Cause | A round holds up to 64 MiB of results for its commit, and no budget covered them |
| Fix | They are charged to the sessions' 1 GiB until they are sent. Without budget, the round continues as it does at 64 MiB |
| Test | `SessionMemoryTest.HeldOutputIsChargedAndNeedsNoBudget` |
| Cost | While the budget is exhausted, results above 128 KiB have the costs and the [open cases](open-session-bugs.md) of those above 64 MiB |
