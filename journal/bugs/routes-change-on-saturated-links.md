# The distant standby falls behind after the cascade gives up

**Found by** a model, [on separate machines](../measurements/where-the-time-goes.md#findings): at saturation, the cascade ended with `it is too slow` or `no redo arrives`, and site c fell seconds behind.

**Reproduction.** In the simulator, four instances wrote 233 MiB in 20 s, with `min_cascade_rate` of 512 KiB/s and `cascade_buffer_size` of 2 MiB. Each row is one seed. Sizes are in MiB.

| Links to site c | Cascade | Route changes | Delivered twice | Backlog at the end | The same three after the fix |
|---|---|---|---|---|---|
| 16 MiB/s from b, 4 from each instance | Stays | 0 | 0 | 0 | 0, 0, 0 |
| 4 from b, 4 from each instance | Gives up | 44 | 32 | 29 | 0, 6, 0.7 |
| The same | Off | 0 | 0 | 0 | Not run |
| One link of 8 for all | Gives up | 0 | 0.2 | 78 | 0, 0.2, 78 |
| The same | Off | 0 | 0 | 77 | Not run |
| 4 from each instance, and 443 MiB of redo | Off | 55 | 34 | 228 | 2, 0.2, 143 |

**Giving up is right.** With `it is too slow`, the link from b carried less than the redo, and the direct links were as fast or faster. The attempts become rarer, and cost 3% of the bytes in the first 20 s.
`no redo arrives` did not occur. The simulator has no TCP slow start, so a false failure in the first round trips of a real cascade is not ruled out.

**Cause of the backlog.** After a loss of chunks, the shipper sent its whole window again at once, on a path whose capacity it had not measured. That queue delayed the probes, so the shipper changed to a peer's link, sent the window there,
and delayed that peer's probes. The changes kept causing each other. The last row shows that overload alone starts this too.

**Fix.** For an asynchronous standby, `SendWindow` starts again from 64 KiB when more than that was in flight. It doubles in each round trip.

**Cost.** After a loss of chunks, an asynchronous standby needs about five round trips to reach a window of 2 MiB. No commit waits for it. Separate machines were not measured again.

The first version also restarted the window for a new session of the receiver. That slowed the catch-up of a restarted site, and failed
`SingleStreamCatchesUpFasterThanOneWindowPerRoundTrip` with seed 6. A new session now keeps the window.

**Test.** `RouteChangeOnSaturatedLinksCausesNoSeriesOfChanges`.
