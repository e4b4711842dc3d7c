# No space returned on a disk without free bytes

**Found by** the storage and stress testers, both models. TRUNCATE stopped the checkpoint, and a large frame stayed after its table was dropped.

**Cause.** Freed pages are deleted after a checkpoint, which first needed space for the new root. Recycling never went below the minimum retention, and a frame is one step.

**Fix.** The file `reserve` holds 32 MiB, which page writes take in steps. When space is missing, released redo and large frames are recycled below the minimum.

**Tests.** `FullDiskTest`.

**Cost.** 32 MiB per site. If another program takes all space while more new pages are unwritten than that and the recycled redo, the checkpoint still waits for space.
