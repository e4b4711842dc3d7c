# Range partitions

## Problem

Removing a day with `DELETE` ran at 3,300 to 5,300 rows/s, so a day of 200 million payments took 10 to 17 hours. A table per day drops in 30 ms, but each query and insert must then name it.
Years of days are thousands of partitions, and a payment must not pay for them.

## Options

Only the chosen option of each row was built. The others were rejected by reading the code, so they have no numbers.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What a partition is | An ordinary table with a `PartitionLink`. Backups, seeds, exports, `verify`, the collector and row locks did not change | A list of trees in one table, which each of them would have to learn |
| Where the list of partitions is | One derived catalog row each, keyed by the upper bound | In the parent's row. With 3,000 partitions each new one would log about 600 KB twice, change the parent's definition stamp, and make every plan cache decode the list again |
| Scans | One plan for the parent. Each run prunes, and points a copy of the scan at one partition after another | An `AppendNode` of scans, as the executor's notes had proposed. Planning would take time in proportion to the partitions after every schema change, and parameters would still need pruning at run time |
| Pruning | The key planner and `RowScanner` derive key ranges for an index without a tree, whose keys are the bounds | A second analysis of conditions |
| Inserts | The session checks, encodes and compresses the row for the parent, as for any table. The writer decodes the partition columns and routes | Routing in the session. It would need the list, which it can have only in an outdated version |
| A partition with constraints or a row format of its own | The writer decodes the row and encodes it again | Forbidding them, which rules out `ATTACH` and online index builds |
| `ALTER TABLE` on the parent | Derive each partition's change from the parent's `TableChange` | Running the statement's text on each partition, which repeats names and sequences |
| Inherited foreign keys | Only the parent is listed in the referenced table | Listing each partition. The row of `accounts` would grow, and each new day would outdate every plan on it |

## Results

One instance per site, on four cores of a machine whose load was about 100, with memory-backed storage. CPU time is that of the primary's instance, in two runs of 4,800 statements each.

| | Plain table | 1 partition | 3,000 partitions |
|---|---|---|---|
| Insert with a message of 4,000 characters and one index, µs of CPU | 285; 352 | 295; 325 | 352; 356 |
| Lookup by primary key, µs of CPU | 75; 77 | 85; 93 | 93; 89 |

The differences between the inserts are within the noise. `PartitionScanTest` shows that both statements read as many pages with 300 partitions as with 2.
Creating 3,000 partitions took 6.8 ms each. Dropping one of 300,000 rows and 53 MB among them took 5.8 ms, beside 500 inserts/s. PostgreSQL was not timed, and the machine was too busy to show the effect on a payment's p99.

## Wrong guess

I expected placement to need no change. But a session names the parent's tree, and the writers sample the leaves of the partitions, so no route ever matched. With inserts through two instances,
one of two runs had half the rate of a plain table. `PlacementStamps` now gives a table and its partitions one stamp.

## Not done

- **Leaf hints for routed rows.** A precomputed insert into a partitioned table is `kPrecomputed`, not `kSingleInsert`, because the hints would name the parent's empty trees. So the writer does not
  request its leaves with those of its batch, and a cold leaf costs another run. `append_row_addresses` could route through the plan's `PartitionCache` and replace the trees.
- The steps of an online index build on a partition name its own tree, so they do not follow its route.
- **Lookups by key** on a partitioned table are not simple plans, so they do not use the session's cached lookups.
- **An online `CREATE INDEX` on the parent.** The session could run the documented steps itself: `ON ONLY`, one pending change per partition, and `ATTACH`.
- **`ATTACH` that relies on a `CHECK`** instead of reading the rows, or that reads them in steps.
- `tableoid` of a row, `pg_partition_tree`, `LIST`, `HASH` and expressions. `LIST` would fit as one catalog row per value.
