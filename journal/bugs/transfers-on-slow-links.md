# Transfers over a slow link never end

**Found by** a model that tested bulk operations: 2,000 damaged pages stayed unrepaired behind links of 4 MiB/s. The model that fixed it found the other cases, on real processes behind `dev link`.

**Cause.** A request had a fixed timeout, whatever its size and the queue before it. A repair asked for 8 MiB within 1 s, and a copy kept 32 MiB in flight for 20 s.
Each timeout closed the connection, and the next attempt asked for the same bytes. Only `ReadFrames` counted from the last received byte.

| Transfer | Link | Before | After |
|---|---|---|---|
| Repair of 16 MiB of pages | 4 MiB/s | Not ended after 45 s | 13 s |
| `seed`, run at the target or at the source | 1 MiB/s | 0% of 117 MiB after 257 s | 170 MiB in 167 s |
| The rewind of `rejoin` | 1 MiB/s | 20 MiB of pages started again every 36 s | 84 MiB of pages and an export of 129 MiB in 519 s |
| `backup` | 1 MiB/s | Gave up that site after 20 s | 160 MiB in 164 s |
| `verify` of three sites | 1 MiB/s | 19 s | Not run again |
| Repair of six values of 7 MiB | 1 MiB/s | Ends | Ends |

**Fix.** `RpcClient` [restarts the timeouts](../../src/common/runtime/README.md#timeouts-of-transfers) of a connection while the bytes of a request with `kIsBulk` move. All reads and writes of pages, frames, values and exports are marked.
Longer requests exposed three more limits of the page repair:

| Limit | Change |
|---|---|
| A search counted as a read of the disk, and would have been reported as stalled after 5 s | It no longer counts |
| A client's read of a damaged page would have waited behind 8 MiB | A search asks for 64 pages at a time, and skips those that another site has supplied |
| Pages from an applier are discarded if the checkpoint passes them on their way | The next attempt covers half as many |

Extending every request was rejected: notifications and small responses would hide a request that hangs, and failure detection depends on those timeouts.

**Cost.** A link that dies inside a bulk message is found after up to two timeouts instead of one. Pages with skipped changes are replaced only every 10 s, so with frequent checkpoints their repair uses a small part of a slow link.

**Remaining.** A query fails with 57P03 while the repair of its value takes over 5 s; the repair continues. `restore` uses the marked requests, but was not run over a slow link.

**Tests.** `BulkRequestTest`, `RepairsManyPagesOverASlowLinkWithoutReportingAStalledDisk` and `RepairsSkippedChangesOverASlowLinkBetweenFrequentCheckpoints`.
