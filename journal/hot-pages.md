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

## Open

New connections insert next to each other until each has a leaf of its own. During those seconds the 1% of transactions that
split a leaf need several rounds of page requests and take 20 to 100 ms at the median; later they take 3 to 4 ms.
