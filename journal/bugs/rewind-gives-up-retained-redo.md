# A rewind gave up the redo that a third site needed

**Found by** a model's independent test of 0.7.0. After `rejoin a` and a switchover to `a`, site `c` needed a full seed for 2 MB of redo whose bytes `a` still had.

**Cause.** The reset at the end of a rewind moved the start of the retained redo to the new checkpoint, as that of a seed does.

**Fix.** A reset that keeps the pages keeps the earlier redo too, like a truncation. That redo precedes the dropped history, so it is the primary's.

**Test.** `RewindKeepsTheRedoAndValuesBeforeItsCheckpoint`.
