# Lost page writes

## Problem

A disk that drops a write keeps an older, valid page. The [audit](../measurements/audit.md) showed a commit on top of such a page. The first remedy, a
table of checksums in memory, forgot everything at a restart and covered 128 GiB. The disk limits the payment rate, so the durable
replacement must add almost no writes or flushes.

## Options

Only the chosen one was built; the costs of the others are calculated.

| Option | Why not |
|---|---|
| Read each page back | Doubles the page traffic |
| Write the dirty blocks of a table at each checkpoint | With random keys over 3 TB, one more random read and write per page |
| Checksums in place of SCNs | A crash between a page and its entry gives a mismatch that cannot be told from a loss, so every batch would need a flush of the entries first |
| **SCNs in a log, merged into a table** | |

An SCN is a lower bound: a page that is newer than its entry is fine, so entries may trail the pages. They only have to be durable
before the checkpoint passes them, because until then the applier checks the previous SCN of each change.

The cost is calculated, not timed: 16 bytes per page write, or 0.2%, in one durable write per checkpoint step (64 MiB of redo), which
`CostsOneLogRecordPerCheckpoint` pins. A million new pages merge as 8 MB. The worst case is a million uniformly random writes over 3 TB,
whose merge reads and writes most of the 3 GB table in ranges of 256 KiB.

## What would have given false reports

- **Page SCNs go backwards.** Recovery repeats a format and may store an older version before it catches up; a second crash hides that
  write. So an entry of an earlier process counts only once the checkpoint has passed it.
- **A rewind** stores older pages from before the checkpoint. An empty site's checkpoint therefore counts as 0.
- **A torn first record** could leave a valid prefix of the log file's previous content, whose merge would undo later entries. A file now
  begins with an empty record, which fits one sector.

The simulator has a fault that drops a page write, and fails any run that reports a lost write without one.

## Review

A review of the crash windows of the log switch, the merge, seeds and rewinds found no fault. It noted two limits, neither tested. An interrupted
rewind is correct only because it copies all its pages again, which replaces the entries that the crash dropped. And when the disk has no
free block for the sparse table, a full log refuses even writes of existing pages, until space is freed.

## A damaged log forgot a deletion

Seed 41410686 at `dda517d` flipped a bit in the log after a deletion of pages. The damaged record ended its file, so the entry with SCN 0 was
gone, the earlier entry applied again, and the hole counted as a lost write. The claim that entries are lower bounds holds only while SCNs
grow. A rewind lowers them too, and had the same fault.

| Option | Decision |
|---|---|
| After damage, reset the entries of holes | Misses rewinds. Damage to the last record also looks like the normal end of a reused file |
| Confirm each record with a second write, and discard the index at a gap | One flipped bit would end the detection for all pages, on a disk that has just proved faulty |
| **Store each record twice, and skip invalid blocks** | Chosen. One damaged or lost write loses nothing, for 32 instead of 16 bytes per page write and two writes per checkpoint step |

Damage to both copies [is detected](../bugs/5.14-lost-page-and-page-scn.md), and costs a seed.
