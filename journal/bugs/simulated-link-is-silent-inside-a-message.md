# A simulated slow link was silent inside a large message

**Found by** `OnlyALateSecondStreamCausesADegradation`, in one seed of 38, after unrelated changes had shifted its timing.

**Cause.** Behind a bottleneck of 1 MiB/s, a chunk of 1 MiB arrived whole after a second. A real connection reports the bytes that arrive meanwhile, and the simulated one did not. So the instance took its link for failed
after 600 ms, as it should, and shipped through its peer. Only the order of two events, a few milliseconds apart, had kept that seed passing.

**Fix.** The simulated connection counts a read for every 64 KiB that has crossed a bottleneck. The test is unchanged.
