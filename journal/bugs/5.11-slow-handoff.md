# A handoff of 27 s

**Found by** a model, once, in `apply_benchmark` at a load average of 180; see [apply-without-values.md](../decisions/apply-without-values.md). The false evictions of the same report were [fixed earlier](../decisions/partial-failures.md).

**Attempt to reproduce it.** The benchmark ran at 120,000 payments/s and a load average of 100 to 220. In all runs but the first, its page loop had a low priority. Five of seven handoffs took 167 to 294 ms. Two runs never ended, and in the one that was
sampled, the successor's threads were idle.

**Cause of those two.** The benchmark gave the successor its predecessor's token. A handoff segment that was still queued could thus extend the log after the successor had opened it, and storage then refuses each read of the log. In a cluster the token changes, which fences that segment. A session that restarts with the same
token is in a new epoch, and uses no log.

**Fix.** The benchmark changes the token. Five further handoffs took 76 to 1,164 ms, and in the slowest a temporary counter showed 12 fenced segments.

**Not shown.** No run took about 27 s and then finished, so that figure stays unexplained. It came from the same faulty benchmark, which also disables the limit on the backlog.
