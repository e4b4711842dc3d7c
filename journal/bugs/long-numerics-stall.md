# Very long numerics stalled a writer

**Found by** the SQL tester, a model.

**Symptom.** A write transaction that grouped 20,000 rows by numerics of 2,000 digits kept the writer thread for 4.7 s, and its instance was evicted.

**Cause.** Callers charged the work meter by the size of a result. A key of 5 bytes can take 70 µs, and a comparison with `1e-1000` 3.5 µs.

**Fix.** The four functions through which all numeric work passes add their own cost. They only add it; the caller's next charge reports it, so there is no new point at which a statement yields.

**Test.** `NumericCostTest.CostFollowsTheDigitsThatAreProcessed` fails without it. **Cost.** One addition per numeric operand, not measured.
