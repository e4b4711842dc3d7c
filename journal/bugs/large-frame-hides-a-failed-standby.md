# A large frame hid a failed standby from maximum availability

**Found by** a model that compared [the fix of 4.3](4.3-large-frame-degrades.md) with the promise of 1 s.

**Wrong guess:** that a dead, paused or cut-off standby got 5 s and 40 ms per MiB. That time only limits a transfer whose bytes keep arriving, and those cases of `LargeFrameTest` passed before. Three others were real:

| Fault | Extra wait | Fix | Test that fails without it |
|---|---|---|---|
| An apply loop stalls during the transfer, when it has no redo to apply | The rest of the transfer | The receiver also reports the stall time of the applier's loops | `StalledApplyCausesADegradation` |
| Redo writes hang during the flush | 10 ms per MiB | Storage reports each completed write of an unfinished append, and only those count | `FlushWithoutCompletedWritesIsNoProgress` |
| Apply stops after the flush | 4 ms per MiB | That time applies only while the applier reads from storage or its loop is busy | `LargeFrameHidesNoStallOfAnApplierThatReadsNothing` |

**The opposite error.** `CommitWaitsForAStandbyThatKeepsReceiving` failed in 4 of 60 seeds. One data connection delivered for a second before the other, and bytes behind a gap did not count as progress. They do now.

**Cost.** 12 bytes per stream in an acknowledgement, and one message inside the standby's storage process per MiB of a large frame.

**Still by size.** One read of a frame and one task that validates it show no progress inside. A hang of exactly that read or task is noticed 4 ms per MiB later.
A disk that hangs while bytes still arrive was [fixed later](large-frame-hides-a-hanging-disk.md).
