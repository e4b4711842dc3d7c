# The collector noticed only negative counters

**Found by** a model's review of the [fix for counters in buckets](value-counters-in-buckets.md). A counter that is too low or absent, as in that bug, still released referenced values.
A negative one ended the whole examination, so free extents were not deleted and abandoned schema changes were not aborted.

**Fix.** Before a release that leaves a further segment unreferenced, `CounterSampler` compares the next 2,048 rows of up to 8 tables with the counters. After a contradiction it repeats those rows,
and releases call every granule referenced until they agree. The earlier objections to a sample no longer hold: an idle site reads no rows, and an unreadable page is skipped.

**Still open.** A sample finds an error that affects many counters, not a single one. A proof needs all rows at one SCN before each release, which takes hours at 3 TB. A new applier starts sampling anew, and releases that storage already has stay valid.

**Tests.** `CounterSamplerTest`. No test runs the collector itself on wrong counters.

**Cost.** Up to 2,048 rows and one read of the catalog per release, from the applier.
