# Latency with one late link

The target is a p99 of 10 ms at 60,000/s while one instance's link to b is 300 ms late. Version 0.2.0 measured 29 ms with that of a.1, whose writer runs all payments.

## Profile

A temporary build logged each step of each frame. At 60,000/s with two instances on a quiet host, one run each, mean / p99 in ms:

| Route | Filling the frame | Append | To the assistant | To b | Its append | Acknowledgement | Total |
|---|---|---|---|---|---|---|---|
| Direct | 0.54 / 0.9 | 0.66 / 2.6 | | 1.10 / 1.2 | 0.71 / 2.6 | 1.06 / 1.2 | 4.27 / 7.6 |
| Relayed | 0.54 / 0.8 | 0.71 / 2.9 | 0.10 / 0.2 | 1.09 / 1.2 | 0.71 / 2.7 | 1.11 / 1.3 | 4.47 / 8.1 |

**Wrong guess:** that relaying 220 MB/s overloads the assistant. It adds 0.15 ms, and 0.25 ms for the extra hop with four instances on a busy machine.
The tail is that of a run without a fault, [the disk's](../decisions/one-writer-under-load.md), plus the onset. A gap of 30 ms and its queue delay about 0.6% of the payments of
an 8 s run, which is more than half of what a p99 allows.

## Attempts on the onset

25,000/s for 9 s with three onsets, one run each. Each row includes those above it.

| Change | Longest gap, ms | Slowest payment, ms | p99, ms | Steal, s |
|---|---|---|---|---|
| None | 30 | 41 | 16.7 | 10 |
| Send the frames again at once, instead of after the first acknowledgement on the new route | 29 | 33 | 12.1 | 6 |
| A link is late 4 ms, not 15 ms, above twice the best round trip | 16 | 19 | 8.0 | 5 |

Steal confounds the p99. The first change also removes a stall from the return to the own link and from each needless change, which made the second affordable.
With 4 ms, two runs at 60,000/s with 8 and 21 s of steal changed no route. The product uses 6 ms, just above the writer's tick. With the first change alone, a run at
60,000/s on the quiet host had a p99 of 9.4 ms.

The cost shows only under heavy jitter. With four instances, an overloaded writer and 172 to 251 s of steal, a run of 50 s logged 132 route changes, and 0.2.0 logged 28.
They committed 45,873/s and 41,769/s, so the changes did no visible harm.
