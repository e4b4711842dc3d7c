# Bug 5.3: a standby understated its lag

Simulator seed 31610406 found it. The time in a shipper's report counted for all streams, also if its sender had been evicted.
The work for 0.5.0 had [already fixed that](../measurements/simulation-runs.md), with the tests `LagTest.EvictedInstanceDoesNotVouchForTheStreamOfASurvivor` and
`LagTest.StreamGetsNoRecordWhileItsEvictedAdopterVouchesForIt`. Both pass; they were not run again without that fix.

That analysis had cleared the frame times too early. They could understate the lag as well, which [bug 1.10](1.10-frame-times.md) fixes.
