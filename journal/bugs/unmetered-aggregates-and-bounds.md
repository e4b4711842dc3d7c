# Aggregates of NULL and range bounds were not metered

| | |
|---|---|
| Found by | The clients tester, a model |
| Symptom | A write with 99,000 aggregates of a NULL column, or with 100,000 integer bounds for each of 20,000 key prefixes, stalled the writer and got its instance evicted |
| Cause | Reading a column or a constant has no cost of its own, and these loops added none |
| Fix | They add a cost per element. So do the loops over targets, checks, the columns of a stored or sorted row, and the accumulators of a group |
| Test | `AggregatesOfNullAreCountedForEachRow`, `RangeBoundsAreCountedForEachPrefix`, `NullColumnsAreCountedForEachRow` |
| Cost | A few additions per row, not measured. Statements with many targets run in slices slightly sooner. An online `ADD CHECK` on mostly NULL rows has smaller steps: on a busy machine it took about 5 times as long with 300 columns, 10 times with 1,500, and no longer with 30 |
