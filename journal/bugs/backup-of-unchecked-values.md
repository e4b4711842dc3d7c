# A backup stored values that nothing had checked

**Found by** the disk tester, a model, in two forms; the first was also a known issue. `backup`, `--verify` and `restore` exited with 0, and restored rows gave XX001.

| Trigger | Cause |
|---|---|
| A frame is partly deleted or lacks its header, and no other site answers | Bytes that could be neither verified nor compared counted as intact |
| A value is damaged on the source, and its table has just been dropped | Another site's copy was rejected because the batch ended inside a frame. The fallback repaired only what rows referenced by then |

**Fix.** A copy is accepted if its whole frames are intact and its other bytes equal another site's. Any other batch is deferred: the source checks and repairs every referenced value, and
the batch is stored only if it reads the same before and after that check. The base backup is then restorable only from the SCN of the check.

**Test.** `test_backup_checks_a_partly_deleted_frame_that_only_its_source_holds` and `test_backup_replaces_a_damaged_frame_that_spans_several_batches`.

**Cost.** With such a batch, the source needs a running instance and reads all values at least twice, and the batch is transferred twice.

**Rejected.** One check per batch takes quadratic time on a single site. One check at the start misses damage that arises during a copy of several hours.
