# A rolled-back large transaction kept all redo of its thread

**Found by** the model that fixed [the recycling of the other threads](rolled-back-parts-displace-redo.md).

**Symptom.** After the rollback, no site recycled that thread's redo for 2^23 SCNs, about a million commits, or until its next large transaction.

**Cause.** The checkpoint keeps a thread's start before the parts of a transaction that may still commit, and a rollback wrote no record.

**Fix.** The writer follows the parts of a run that rolls back with an empty part, as soon as it may issue an SCN. That record is valid in stored format 5: version 0.6.0 never writes one, and reads it as an ordinary part.

**Tests.** `CancellationWritesOne`, `BlockedWriterWritesItLaterAndBeforeTheNextRun` and `CheckpointPassesThePartsAfterARollbackPart` fail without it.

**Cost.** One record without changes per such rollback.

The parts of a writer that fails are [ended by its successor](failed-writer-retains-redo.md).
