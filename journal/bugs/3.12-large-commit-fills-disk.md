# One large commit took the whole reserve

**Found by** the storage and stress testers, both models. After one large UPDATE the disk had no free byte, and reads, commits and DROP TABLE failed.

**Cause.** Admission knew only a flag. A refused append also kept the segments that it had reserved.

**Fix.** Storage publishes its usable space, and the standby forwards its own. A sliced run compares its redo and new pages with the smaller one before each part and before its record, and
the origin does so for large values. Storage reserves nothing for an append that cannot fit.

**Tests.** `RefusesATransactionThatExceedsTheUsableDiskSize` and `FullDiskTest`.

**Cost.** The final record counts once per stream, because other instances may commit at the same time, so some transactions that would fit are refused. The check reserves nothing: space that
another program takes between it and the append still blocks that stream until space is added.
