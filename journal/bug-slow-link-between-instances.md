# A slow link between two instances nearly stopped the primary

**Found by** the takeover tester, a model.

**Symptom.** With 1 s between a.1 and a.2, the clients of the other instances fell from 292 to 7 commits/s. A cut of that link cost nothing.

**Cause.** Any answer to a probe counted as progress, so the evicted instance joined again over the same link.

**Fix.** An answer counts only if it arrives before the second later probe, which is 0.2 s. Counting probes instead of time discounts a stall of the prober.

**Test.** `OneEndOfASlowLinkStaysEvicted` fails without it.

**Cost.** None. A round trip below 0.2 s still delays every commit.
