# Hot pages

## Problem

With Zipf 0.99 over 10 million accounts, the busiest account is in about a tenth of all payments. A page may leave its owner
only after its redo is durable, so a page that moves for each use serves a few hundred owners per second, and transactions that
hold one page while they wait for another form convoys.

## Designs

All three are the same code; `WriterSettings` selects them. Closed loop, 1,500 connections, 4,000-character messages, three
sites on one 32-core machine, one run of 3 to 4 s each. Six other cores were compiling, so compare the rows and not the values.

| Design | Setting | Payments/s | p50 | p99 | Longest |
|---|---|---|---|---|---|
| Always move the page | `max_forwarded_size = 0` | 23,695 | 15 ms | 547 ms | 4.1 s; 45 client timeouts |
| Forward programs on contended pages | default | 41,473 | 34 ms | 93 ms | 0.44 s |
| Forward on any page that two instances have used | `contention_interval = 0` | 32,527 | 43 ms | 123 ms | 0.16 s |

Moving is fast for the cold majority and starves the rest: transactions that needed three or more runs waited 0.6 to 1.4 s at
the median. Forwarding nearly everything leaves one thread to do the work. The default forwards 40% of the other instances'
transactions at 30,000/s, so the target instance commits about 55% of all.

Sending unflushed redo with the page was not built. It needs a way to void dependent records within an epoch when the sender dies.

## Detection

The first idea was local: forward when this instance keeps missing a page. That is sticky. Once a client's own leaf has gone to
the target, it is always missing, and everything ends on one instance. The tracker instead counts how often the *origin* of a
page's transactions alternates, which forwarding does not change.

A threshold of 25 alternations per second instead of 100, tried together with two frames in flight, was worse: it did not hold
35,000/s, which the default did. The two changes were not measured apart.

## Pages that have just become hot

Every run began with a stall. All connections insert into one leaf at first, and the tracker needs several completed transfers to
notice, while the transactions that already wait keep the page moving. Now four waiters for a page that another instance wants
mark it contended, and waiting transactions are forwarded as soon as one of their pages is. On 8 cores, one run per figure:

| Case | Before | After |
|---|---|---|
| Worst p99 of 100 ms in the first second at 10,000/s: default, text, increasing keys | 108, 93, 95 ms | 85, 36, 35 ms |
| Hot set that moves every second, 12,000/s: p99 | 88.5; 25.5 ms | 30.0; 23.5 ms |
| The same: longest commit | 318; 81 ms | 57; 51 ms |

Sending changed inner pages to all writers ([tree.md](tree.md#outdated-hints)) had already shortened that stall, on an earlier
commit: from 450 to 262 ms for the default and from 378 to 235 ms for increasing keys, but not for text keys (325 and 342 ms).
The cause of the remaining 85 ms is not known.

[one-writer-under-load.md](one-writer-under-load.md) reverses the verdict on forwarding everything, for high rates.
