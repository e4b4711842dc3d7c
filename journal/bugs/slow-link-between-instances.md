# A slow link between two instances nearly stopped the primary

**Found by** the takeover tester, a model.

**Symptom.** With 1 s between a.1 and a.2, the clients of the other instances fell from 292 to 7 commits/s. A cut of that link cost nothing.

**Cause.** Any answer to a probe counted as progress, so the evicted instance joined again over the same link.

**Fix.** An answer counts only if it arrives before the second later probe, which is 0.2 s. Counting probes instead of time discounts a stall of the prober.

**Test.** `OneEndOfASlowLinkStaysEvicted` fails without it.

**Cost.** None. A round trip below 0.2 s still delays every commit.

**Reverted attempt.** The reproduction of [1.10](1.10-frame-times.md) needs an evicted instance to join over a link that returns with 0.3 s, so its setup now fails.
A limit of 0.4 s for 5 s after an outage let it run and pass. The fix tester, a model, then measured 1.6 to 2.4 s without commits after such a join, against 0.17 s without it.
No deployment gains from that join, so the limit stays 0.2 s. With 0.15 s instead of 0.3 s, that reproduction runs and passes.
