# A slow link to storage prevented a degradation

**Found by** the takeover tester, a model.

**Symptom.** With a round trip of 160 ms between the primary's coordinator and its storage, maximum availability never degraded after the loss of the standby.

**Cause.** A primary must not degrade while its own storage hangs. It judged that by the rest of its membership lease, which was always below the 50 ms that it required.

**Fix.** It judges by the arrival of the last renewal.

**Test.** `MaximumAvailabilityDegradesOverASlowLinkToStorage` fails without it. **Cost.** None.
