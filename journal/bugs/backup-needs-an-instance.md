# A backup left nothing restorable while all instances were stopped

**Found by** a model's test of the [check of absent segments](backup-confirms-values-by-a-copy.md), which had caused it. The command failed after about 80 s.

**Cause.** Recycled redo looks like deleted values, so every base backup of a used database read the value counters, and only an applier served pages.

**Fix.** Without an applier the command applies the redo after the checkpoint to the pages that it reads, as an export of rows does, and runs the same check. The check now returns its own SCN, from which the base backup is restorable.

**Rejected.** Skipping the check, or taking an equal list of another site as evidence, would bring back the loss that it prevents.

**Cost.** The page changes between the checkpoint and the newest written page are held in the command's memory. A damaged page that no tree uses still needs an instance to be skipped.

**Test.** `test_backup_does_not_take_equal_damage_on_two_sites_for_a_value[without_instances]`. With 100 MiB of recycled redo, the failure after 40 s became a success after 3.4 s.
