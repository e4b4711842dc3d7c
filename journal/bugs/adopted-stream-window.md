# An instance with adopted streams shipped through one window

**Found by** the simulator: seed 0 of `SitesOffTest.ThirdSiteWithANewerRecordLearnsOfThePromotion`, after a change of the random draws.

**Symptom.** After a forced promotion of site c, which has one instance, its two standbys did not catch up within 40 s. The first took 24 s. Another test had needed 35 s.

**Cause.** `window_size` applied per stream. The only instance wrote all redo to its own stream, while the windows of its adopted streams stayed idle.

**Fix.** A stream may also use what the other streams of its shipper leave. Each still gets its own window, so none starves.

**Test.** `RegressionTest.StreamUsesTheWindowsOfAdoptedStreams`.

**Cost.** The redo that waits for a standby's disk can briefly approach twice the sum of those windows. The production window is 64 MiB instead of the simulator's 256 KiB, so it rarely limited a real link.
