# Shipping to the distant standby through the synchronous one

## Problem

Each instance sent its stream three times: to its storage and to both standbys. On separate machines that output limited the rate.

## Options

| Option | Verdict |
|---|---|
| The synchronous standby runs shippers of its own | It holds frames that are not durable on the primary, and knows the primary's tails only as SCNs. It would need a second copy of the limits, windows and routes, and two shippers would have to agree on who is sending |
| The primary's shipper sends everything through a `Relay` on that site | Saves nothing on the primary's machines |
| **The primary's shipper sends a reference to bytes that the synchronous standby has acknowledged** | Chosen. All decisions stay in one shipper, and the receiving side is unchanged |

It starts only from 16 MiB/s per instance. Below that, bandwidth is no limit, and the direct route has one failure mode fewer.

## Results

One machine, volumes in memory, TLS, 80,000 to 120,000 payments/s:

| | Direct | Cascade |
|---|---|---|
| Shipping threads of the primary, µs per payment | 11.2 | 5.4 to 8.1 |
| The new thread of site b's storage | | 4.5 to 5.0 |
| Lag p99 of site c at 80,000 to 90,000/s, ms | 58 to 68 | 53 to 71 |

So it moves CPU time and saves none. The gain is a third of the primary's output, by arithmetic; it was not measured on separate machines.

## Wrong guess

I first compared the two standbys' distances by `SendWindow`'s base round trip. After a fallback, a chunk that is sent again can be acknowledged at once for its earlier copy. The distant standby then looked near
for ever, and the cascade never resumed; `CascadeTest` found it. The distance now comes from probes.

The first version also kept each batch as a slice of its receive buffer. The heartbeats of an adopted stream arrive between the frames of a busy one, so 32 MiB of them could have held gigabytes. I found that by reading. Batches below 64 KiB are now copied.
