# A change of the synchronous standby refused commits

**Found by** the benchmark: replacing a silent standby refused 338 payments in one run of three. A model found this cause by reading the code, and reproduced it in the simulator. The logs of that run were not kept.

**Cause.** With a second listed standby, the lease in etcd is idle, and its last deadline is long past. A grant counts only in its term, so at a change of the term the instance's deadline fell back to that old one, until the first new grant
or lease arrived. Admission took the lease as expired for over 1.5 s, declared an outage, and failed all waiting commits at once.

**Fix.** The grant of another term counts as ended 200 ms ago, so commits wait. It never counts as valid.

**Test.** `ChangeOfTheStandbyRefusesNoCommit` failed in 8 of 8 seeds.
