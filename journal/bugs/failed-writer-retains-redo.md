# An instance that failed during a large transaction kept all redo of its thread

**Found by** the model that fixed [the same effect after a rollback](rolled-back-parts-retain-redo.md).

**Symptom.** No site recycled that thread's redo for about a million commits, or until its next large transaction or the next epoch.

**Cause.** A writer that crashes or is evicted writes no empty part, and the next writer of its stream did not know of its parts.

**Fix.** The primary's applier sends `OpenParts` to the logs. The instance that now holds the stream, restarted or as its adopter, writes the empty part to its own stream.
`RpcClient` ignores unknown notifications, so the wire version is unchanged.

**Why it is safe.** Let T be the SCN of the tail at which the log opened the stream.

1. Storage opens a stream only after all accepted appends, and refuses older tokens. So all records of earlier writers are at or below T, and those of this writer are above it.
2. The log requires `first_scn <= T`, so the transaction is that of an earlier writer, and any final record is at or below T.
3. It also requires `T <= merged_scn`, so the applier would have seen that record.
4. The empty part is above T. Even if there were a final record, a checkpoint would pass that first.
5. It is written between sliced runs, so it ends no parts of the current writer.

**Tests.** `RestartedInstanceReleasesThem` and `AdopterOfTheStreamReleasesThem` fail without it. `WaitingTransactionKeepsItsParts` fails without
the conditions on T. Every simulation checks that no transaction has both a final record and an empty part.

**Cost.** One small notification per progress report while a transaction has unfinished parts. An applier of 0.6.0 reads the empty part as an ordinary one, and retains redo for 2^23 SCNs after it.

| Rejected option | Objection |
|---|---|
| Every new writer writes an empty part | It adds a record to every start and promotion, and an applier of 0.6.0 would retain the redo from each one |
| Release parts by the age of their frames | A step of the wall clock, or a long wait for a page, would recycle rows that an export needs |
