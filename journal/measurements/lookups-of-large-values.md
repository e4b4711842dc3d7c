# Lookups of large values, and the mixed case

## Problem

The `mixed` case saturated at 32,000 payments/s against a target of 60,000. Each payment there comes with one lookup of a recent payment, which returns its message.

Unless stated, figures are from 32 cores with a load average of 40 to 110, shared cores and tmpfs. Threads waited for a core for longer than they ran, so rates mean nothing, and CPU times are
high. **The target has not been shown;** these runs only locate the limits.

At 10,000 payments and 10,000 lookups per second, the executing thread took 36 µs per pair, which allows 28,000/s. A payment alone takes it about 10 µs. A lookup ran twice,
with a request to storage between the runs. Zstandard had 16% of the thread's samples, and copies 15%.

## Changes

| Change | By itself |
|---|---|
| The writer returns the row, and the session fetches the value and runs the statement | The executing thread takes 19 µs per pair at 12,000/s, and 16 µs at 18,000/s. It no longer decompresses, so [bit packing](../decisions/compression.md#bit-packing) has no part in that |
| The session fetches the values before it runs the statement, whose page moves from the fiber's stack to the shared workspace | Sessions took 187, 189 and 175 µs per pair on an instance without it, and 171, 176 and 167 µs on another instance of the same cluster with it. With payments alone, the two differed by 0 to 5 µs |
| Storage keeps the newest 32 MiB of each stream while values are being read | Not timed, because tmpfs hides its purpose: without it, the case sends up to 60,000 direct reads per second to the disk that takes the appends |
| Fetches are collected for 250 µs while one is in flight | Not measured alone |
| A standby's session thread leaves a contended dedicated core during long reads | Not timed, because it needs an idle machine. The reconciliation kept a session thread of site b 67% busy, and `dev up` gives that core to a session thread of the primary too |

The writer finds out by running the statement whether it needs a value. Deciding that from the plan would also divert every lookup of a short text column.

## All changes together

These runs of 3 s had 8 otherwise idle cores and tmpfs. The cores limited the rates. "After" also has other changes.

| Load | Payments/s before | After | Executing thread per payment before, µs | After |
|---|---|---|---|---|
| A closed loop with one lookup per payment | 16,191; a second run failed to start | 20,750; 16,738 | 23.8 | 9.5; 10.7 |
| `mixed@20000` | 7,048 | 9,647 | 32.1 | 15.3 |

32.1 µs allow 31,000 payments/s, which matches the saturation. 15.3 µs allow 65,000/s.

## Rejected

- **Reading a snapshot whenever a lookup needs a value.** Not built: with random keys, each lookup would wait for apply and then fetch a leaf of 8 KiB from the applier.
- **Caching a value on the instance that wrote it.** Not built: clients use all instances, so three of four lookups would miss.

## What remains

At the costs of the loaded machine, 60,000 pairs per second need nearly all of the executing thread, and 8.8 cores for sessions before the status updates. `dev up` gives sessions 8 cores, so they are
probably the next limit. The kernel has 43% of their samples, and no function of ours has more than 5%.
