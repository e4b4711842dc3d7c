# Writing a large transaction ahead of its commit

## Problem

After [slices](large-transactions.md), two waits remained. The record of a COPY of 1,000,000 rows was one frame of about 150 MB, behind which all commits of the site waited.
And the run locked the inner pages of its splits. Beside 5,000 payments/s, such a COPY into their table gave a p99 of 1,711 ms and a gap of 1,570 ms.
The targets are a p99 of 20 ms, and no gap above 200 ms for 1 GiB.

Figures are single runs on an otherwise idle virtual machine of 8 cores that ran all sites and the client. Its p99 without a COPY was 11.5 ms.

## Designs

| Design | Verdict |
|---|---|
| Run it on a stream that payments do not use | Not enough by reasoning: all streams share one flush, and the watermark waits for each. Programs above 16 MiB only stay at their origin |
| Fragments of one record, which apply reassembles | Not built. Recovery, cuts and checkpoints would all need to know about them, and apply would still stop for the whole record |
| Ordinary records that fill unreferenced pages, and a small final record | Chosen. Only the export and the retention know about parts |
| Split a private subtree off before the run | Not built. It needs a new root level for good |
| A private map of new leaves, linked at the end | Chosen |
| Hold the checkpoint before the first part | Not built: its age limits commits. Only the stream's start in the checkpoint is held |

Three traps were found by reading. The collector deleted the pages of spare extents. An outdated hint can lead to a reused page, so that gets its type only in the final record.
And one ring of spare extents held less than 1 GiB.

## Results

Each entry is the payments' p99 / the longest gap, in ms, in the order of the runs.

| Version | `large-copy` | `large-copy-payments` | `huge-copy-payments` |
|---|---|---|---|
| Before | | 1,711 / 1,570 | |
| Parts, late linking and an isolated first leaf | 655 / 655; 21 / 13; 17 / 17; 196 / 181; 149 / 25 | 28 / 30; 268 / 131 | 5,004 / 4,944; 29,947 payments dropped |
| Waiters release their pins; 4 to 23 s of steal, and each COPY outlasted the load | 36 / 25; 27 / 17 | 60 / 28; 35 / 21 | 28 / 29 in its first 30 of 45 s |
| The same on a new cluster, with a load that covered the COPY of 40 s | | | 24 / 77; the slowest payment took 259 |

The steps of the second row were not measured separately. Its stalls never hit the first case on a cluster, and lasted until the COPY ended or a timeout expired.
I first suspected the disk and then apply, but the lag stayed low. Reading gave two ways in which one waiting transaction stops all: it keeps its pins while it waits for a page that the
COPY has locked, or it has requested the guard page, which nobody could then pin. The collector's programs can do either after a table was dropped. Both are fixed; I did not trace which one it was.

## What remains

- The values of a request are one frame. Above 16 MiB they now go to overflow pages, which can be parts. That step existed at 128 MiB before. In `sweep-wide-rows-4` it costs 3.15 times the CPU
  time per row, measured on a saturated machine. Removing it needs request values in several frames, with a table of their positions.
- Changes to existing pages stay in the final record, and scattered keys lock every leaf.
- A run that plans its statement pins a leaf of the catalog. Planning in a short run first was rejected, because parsing a long text cannot yield there.

## A lost commit

Simulator seed 85200490 found this after the measurements above. A transaction split a leaf, a part wrote the new leaf, and the final record did not change it again. Its page
therefore depended only on the part. Another instance reached it through a hint, which adds no dependency, deleted a row there, and was acknowledged while the final record was
still unshipped. A lossless failover voided that record, so the old leaf was back with the deleted row, and the rest of the deleting transaction stayed.

| Option | Verdict |
|---|---|
| The writer raises the dependencies of those pages at the commit | Rejected on paper: after an eviction or a membership change, the applier supplies the old vector |
| The final record writes every guard page | Not tried. It would cost nothing per page, but every path that reaches a leaf would have to read its guard |
| The final record sets the type of every new leaf, as it did for reused pages | **Chosen**, because the ordinary dependency rule then holds |

Each new leaf is now applied twice, adds a small change to the final record, and is held twice in the writer's memory until the commit. That cost was not measured.
