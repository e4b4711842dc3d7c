# A log loop beside the writer, and placement by key ranges

## Problem

In 0.3.0 one thread ran SQL, owned pages, sealed and shipped frames and answered clients, at 11 to 18 µs per payment. Under contention every payment went to
the lowest instance with its whole message, so three streams carried only heartbeats. Large transactions stayed at their origin, deadlocked with the forwarded ones,
and were freed by a 200 ms timeout. When the executor died, every forwarded commit ended as unknown.

## Decisions

The rejected options below were rejected by reasoning and not built, unless a result is given.

| Question | Chosen | Rejected |
|---|---|---|
| Two threads issue SCNs for one stream | The writer takes a lock for the first SCN of a batch and to publish the batch; the log seals below an unpublished SCN | A lock per record, which the log would find taken about one time in ten |
| When a frame is sealed | One round per 700 µs, with a burst of two | When the previous frame is accepted: up to 10,000 frames/s per stream, each with 2 KiB of padding |
| Who confirms clocks | The executor, before it sends results; 6 messages per frame | Each origin; 12 messages per frame |
| Outcomes of a dead executor | Receipts among the values of the record's frame, 25 bytes plus the output | Results sent before the append, which an adopter's heartbeat could make look protected; a field in the record, which changes the stored format |
| Values past the horizon | The session submits them inline | Appending them again, which would run a long transaction three times |
| Deadlocks of sliced runs | A demand at each tick; only a younger run that is itself waiting rolls back | Priorities in the ownership queue, which need upgrades whenever an older transaction joins a request |
| Placement | Key ranges from clustered samples of leaves | Following the majority of a program's pages, which needs a directory lookup per page; a hash of the table, which splits a payment's two tables |

## What went wrong

- With a fixed round interval and 300 ms of disk latency, a simulator test ended with over 310 commits of unknown outcome on one account. The probable cause was that small frames filled the
  shipping window with padding. The interval now grows to an eighth of the append latency, and the test passes.
- A peer that stalled for 500 ms at a time answered the probe on a new connection before its next keepalive was due, and the prober left the site. The answer now comes with a keepalive.
- A plan first had to lower the cost of the whole load by 0.2. In a process test, a client's own rows moved away from its instance while the table was small, and never
  returned. A plan now has to pay off for the runs that it moves.
- The bulk load of the accounts made its instance the executor of all later payments, because origins were weighted by pages.
- With 32 clients inserting 150 random rows each through all instances, a 4 s run reached 5,025 rows/s, against 72,000 through one instance. Only finished runs were sampled, and few finished.
  Waits of large transactions are now sampled too, which gave 49,275 against 148,200 rows/s with a p99 of 2.1 s. Parallel COPY gave 408,733 against 792,426 rows/s.
  These are single runs on a saturated machine. [Batches](batches.md) has the remaining causes.
- A preview took 0.8 ms on an idle cluster, because it used two rounds. Previews and short reads now bypass the rounds.
- Random faults did not find the three mutations that release a program, a result or a page before ACCEPTED within 150 s each. The fault `crash-with-unsent-appends` was added for them, and finds each with the first seed.
  A mutation that trusts the other streams without a standby was not found either, and was dropped: storage flushes all streams together. A unit test covers that rule.

## Measurements

The changes landed together with those of storage, shipping and rows, so none has a measured gain of its own. On a quiet machine, with rounds of 400 µs, single runs gave:

| Case | Result |
|---|---|
| 60,000/s | p50 6.2 ms, p99 9.3 ms; 12.7 KB written per payment |
| 120,000/s | 120,512/s, but p99 478 ms: a queue did not drain |
| 40,000/s without dedicated cores | p99 15.2 ms; 56.5 µs per payment in the four logs and 11.1 µs in the four writers |

Most of a log's cost is per round, so the interval became 700 µs. That was not measured on a quiet machine.

The following runs shared the machine with builds, so their rates are no result. They show CPU times per payment from single runs of `redoguard bench` (Zipf, 10,000,000 accounts, 4,000 characters), on tmpfs and without dedicated cores.

| Run | Committed/s of 60,000 | Executor's writer | Executor's log | Other logs |
|---|---|---|---|---|
| Cold cache, load average 17 | 50,065 | not sampled | not sampled | not sampled |
| Cold cache, load average 53 | 18,465 | 14.6 µs | 11.5 µs | 7.6 to 8.7 µs |
| Second run on one cluster, load average 88 | 20,275 | 8.8 µs | 7.7 µs | 6.6 to 7.0 µs |

In the second row, finding leaves took 18% of the writer and receiving pages about as much. The logs spent 35% in sleeping and waking threads.
