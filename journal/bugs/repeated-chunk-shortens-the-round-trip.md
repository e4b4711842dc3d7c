# The send window stopped growing after chunks were sent again

**Found by** a model, with seed 123 of `SingleStreamCatchesUpFasterThanOneWindowPerRoundTrip`. It was not reproduced on real processes.

**Symptom.** A standby at 30 ms caught up with a window of 320 KiB that did not grow, until the shipper paused for three round trips to measure the link.

**Cause.** The shipper had sent its unacknowledged chunks again, and the acknowledgement of their first copies arrived in the same instant. That sample of 0 ms became the minimum round trip, so every later one looked like a queue.
TCP avoids the same ambiguity with Karn's algorithm.

**Fix.** A chunk that may repeat discarded bytes does not lower the minimum. It still lets the window grow, which starts small after a loss.

**Test.** `AcknowledgementOfAnEarlierCopyDoesNotStopTheGrowth`.
