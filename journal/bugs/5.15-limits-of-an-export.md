# An export omitted readable transactions

**Found by** a review of the documented limits, by a model.

**Cause.** Reading a thread ended at its first damaged frame. A damaged value that an unreachable site might hold failed the export without any output.

**Fix.** The export finds the next intact frame and continues. With such a value it writes everything else to `FILE.incomplete`. In both cases the command fails and removes nothing.

**Test.** `ExportsTheFramesAfterADamagedOne` and `test_export_is_incomplete_while_the_holder_of_a_damaged_value_is_down`.

**Cost.** None.

Two limits cannot be removed. A frame that is damaged on all sites has no copy. Recycled redo was given up at the retention limit, before any failover had made it a dropped tail;
keeping it would let an absent standby stop the primary's commits. Its effects are [exported from the data files](5.15-rows-of-recycled-redo.md).
