# One decision about exports

**Problem.** Four places judged whether a site holds the last copy of commits: `export_before_seed`, `attempt_rejoin` with `check_rewind_epoch`, the automatic rejoin and the coordinator.
They disagreed in [an interrupted rewind](../bugs/interrupted-rewind-skips-export.md) and for [a closed standby](../bugs/seed-of-closed-standby.md), and storage erased whatever it was told to.

**Decision.** All four call the pure `plan_export`. `ErasureGuard` in storage evaluates the same function on its own present state before a truncation, a reset, a copy or the empty role.

| Option | Why not |
|---|---|
| A stored flag "needs an export", set by the coordinator | A site without an instance never gets it, and it changes the control file |
| A seed records its export in a request of its own, as a rejoin does | That releases the site's coordinator, whose truncation then races with the seed. So `BeginCopy` carries the record |
| The coordinator stores the newest record before every truncation | One more durable write in each takeover. It does so only if the stored record demands an export |

**Side effects.** A seed no longer exports a tail that the coordinator would truncate without an export. A rejoin without a rewind now waits for the export of the site's own forced promotion if its truncation
would erase that redo; a model found this by reading, and no test reproduces it. An export that a change of the site record interrupts restarts the command's timeout.

**The decoder.** `TransactionFormatter` tracked definitions, read values and printed JSON, and each caller decided what is void. `ChangeDecoder` now classifies and decodes, and a `TransactionSink` gets one change at a time.
Returning whole decoded transactions would be simpler, but would hold all values of a large one in memory. The record and its row changes are still held whole.
