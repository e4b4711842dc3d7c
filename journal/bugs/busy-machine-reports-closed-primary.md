# Commands on a busy machine called a running primary unreachable

**Found by** a reviewer, a model, who gave the commands a tenth of a core. It had been seen once before, at a load average above 200.

**Cause.** With TLS, `status` needs about 0.35 s of CPU time, mostly for concurrent handshakes that all end together. One fixed timeout of 0.8 s covered them, and the role commands took that timeout as a verdict.
The check of `--sites-off` had the same timeout, so it could miss a running site.

**Fix.** `StatusRounds` accepts a timeout only if other processes answered in the first half of the round and the command's loop ran for 0.4 s. Otherwise it repeats the round with a longer timeout,
which the command's later requests use too. Servers and the simulated operator keep one round, because they poll anyway.

| Option | Verdict |
|---|---|
| A longer fixed timeout | Every `status` and forced promotion would be slow just when a site is down |
| Repeating with the same timeout | A timeout closes the connection, so each round starts its handshakes again |
| Counting the loop's time with `FailureDetector`, and only doubling | Failed 4 of 4 runs. It credited half of the paused time, and etcd's early response, which comes through other threads, looked like a healthy round |
| Counting only punctual ticks, and multiplying by 8 for a starved command | Chosen |

**Tests.** `status_rounds_test.cc`.

**Cost.** A machine that reaches nothing needs 2.4 s instead of 0.8 s to report that. A starved command needs up to 20 s if a process is really silent.

## Repetitions that a silent site made too expensive

A second reviewer, a model, found two cases by reading, and confirmed them with unit tests. Each needs a site that is silent, as after a power loss.

| Case | Before | Now |
|---|---|---|
| Any response after 0.4 s, as from a distant site or after many handshakes | 0.8 + 1.6 s | 0.8 + 0.8 s |
| Prompt responses, but the command waits over 5 ms for a core at most wakeups | 0.8 + 6.4 + 12.8 s, and the check of `--sites-off` inherited that timeout | 0.8 s, or 1.6 s without etcd |

The second round keeps the timeout if a process has responded, because those connections stay open. In it, one prompt response suffices. Twenty ticks without a result show that the loop has no backlog,
however late they are. A refused connection needs no handshake, so it does not count as a response for either rule.
