# Offsets, SCNs and page numbers above 2^32

A database of 3 TB crosses these thresholds, and small tests did not.

| Value | How it is crossed | Result |
|---|---|---|
| Redo offset | `SimulationTest.RedoOffsetsCross32Bits` starts all streams 64 KiB below 2^32, under random faults and all checkers | 24 seeds passed; the test runs 10 |
| SCN | Every promotion starts 2^32 higher, so each test of a failover crosses it | |
| Page number | No test. A patched allocator on real processes gave tables extents from page 400,000,000, as at 3 TB, and from page 2^32 | With both, 50,000 indexed rows had the right count and sums after a failover. `verify`, `seed` and `backup` had not ended after 40 s, so their results are unknown |

These commands work through all page numbers below the highest one, as does the simulator's comparison of pages. A test of high page numbers therefore needs to skip absent ranges first.
No test yet shows that buckets form in the simulator.

**A wrong lead.** One seed restarted its primary for ever. The test had reset eight streams in a database of three, so the cut had too many ends. `init` resets no streams.

**Both slot tables zeroed.** A tester saw storage stay unreachable then. By the code that is the documented end of the process when both copies of an entry are corrupt, which `redo_stream_test.cc` covers.
