# Open: a pause can end a snapshot

The snapshot tester, a model, found both. The read gets 72000, never a wrong row. No fix has been attempted. `tests/faults/test_paused_readers.py` has the expected failure of the first.
Three attempts at a test of the second did not reproduce it. The tester's script uses a cache of 16 MiB and 40,000 rows of 200 bytes, and rewrites 500 of them every 20 ms during the pause.

| Trigger | Cause | Next step |
|---|---|---|
| The applier's instance is paused for 6 s under load, or 14 s when idle | Registrations are only in the applier's memory. A successor learns them when a reader subscribes again, which a paused one cannot | Store the registered SCNs with the list of versions |
| Another instance of the primary is paused for 60 s, also across a promotion | Inferred: commit points fill its socket, which closes after 30 s, and a primary drops a disconnected registration 10 s later. By the code, the promotion case is a regression of the fix for dead instances | Tell a paused instance from a dead one |
