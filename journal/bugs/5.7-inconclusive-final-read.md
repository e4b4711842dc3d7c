# Bug 5.7: a final read was refused or returned different rows

**Found by** the [audit of the commit path](../measurements/audit-of-the-commit-path.md#histories), a model. One assertion covered both outcomes, and the data was deleted, so that run cannot be decided.
The machine had stopped for four minutes, and a.1 had lost its membership.

**Attempt.** The same recorder ran on the programs of 0.5.0, with four instances, 8 writers and 22 faults: kills and pauses of instances and of the primary, kills of all sites, and
switchovers. It had no cuts or old disks. Its 80,833 commits and 13,569 snapshots passed. With the writers stopped, a reader on each instance then repeated the final reads, while all
processes were paused ten times, once for 240 s and otherwise for 0.1 to 12 s. The primary's storage resumed 1 s before the others, so that it evicted its members.

| Outcome | Count |
|---|---|
| The final rows | 32,412 |
| Other rows | 0 |
| Refused with 57P03 | 1 |
| A closed connection, a timeout or a refused login | 1,085 |

**Result.** The refusal is reproduced, and it is the documented answer of an instance without its lease. Different rows are not, so nothing was changed in the product.
The stale reads of an evicted instance ([2.5](2.5-stale-read-on-evicted-instance.md), [2.6](2.6-reads-without-lease.md)) need a newer commit, and the writers of the original run had stopped.

**Test.** `test_reads_across_a_pause_of_all_sites_fail_or_return_the_same_rows` keeps a short version of the attempt. It has never failed.
