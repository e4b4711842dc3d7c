# All sites deleted referenced values once the counter tree formed buckets

**Found by** a model's independent test of 0.7.0, without a fault: 600,000 rows with 400-byte values in 300 partitions, with a cache of 128 MiB. Within a minute, reads got XX001 on all three sites.

**Cause.** The tree of value counters was written with `insert_with_splits`, which turns scattered leaves into buckets, and read leaf by leaf, which shows only their heads. The collector took the hidden counters
for zero. No test saw it, because a counter tree needs at least 512 leaves for that.

**Fix.** Counter trees form no buckets, so a site that still runs 0.7.0 reads them whole. For the buckets that exist, the reader adds every counter of every row page.
`verify` now recounts the references of each table and compares them with the counters.

**Wrong guess.** Reading through `TreeCursor` looked sufficient. But 0.7.0 did not search the sorted runs before an insert, so a key can be in a bucket several times. A merge keeps all copies, and
when a page boundary falls between two of them, the first is outside the bounds of its page and no search or scan returns it.

**Rejected.**

- Erasing obsolete counters from the row pages. The copies that no search finds would be listed as obsolete forever, and the collector would commit futile erasures every 2 s.
- A sample of rows that the collector compares with the counters before each release. It would read cold pages of user tables continuously, and one damaged page would stop all deletion.
  The collector itself therefore still stops only at a negative sum.

**Cost.** The counters in existing buckets keep their 44 bytes each. `verify` reads all counters once per snapshot. Values that 0.7.0 has deleted on all sites come back only from a backup; `verify` names them.

**Tests.** `ScatteredCountersFormNoBucketsAndStayVisible` and `SumsRepeatedKeysInTheBucketsOfAnEarlierRelease` fail without the fix. `CounterComparisonTest` covers the recount.
