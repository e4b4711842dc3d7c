# Concurrent process tests starved each other

**Found by** CI, beside [the refused login](login-refused-during-lease-lapse.md) and [the full disk](sparse-copies-fill-disk.md).

**Symptom.** With eight clusters, two of them needed 18 and 21 s until their first commits, instead of about 2 s. Scenario 19 took 217 s; its main loop has a timeout of 180 s.

**Cause.** Not proven, because that run's logs are gone. Eight loaded clusters need about 40 cores, and the host of a virtual machine with 32 cores took up to 47% of their time in other runs.
A flush took at most 112 ms beside six clusters, so the shared disk is the less likely cause.

**Fix.** `scripts/test` runs four clusters at once. No limit or workload has changed.

**Cost.** The stage takes longer.

**Limit.** With six clusters on ten cores that other work also used (load average up to 380), 10 of 686 tests failed. One showed [a bug](fenced-site-misses-epoch.md).
The others missed limits of latency or progress, or met a lapsed lease or an eviction; they were not traced further.
