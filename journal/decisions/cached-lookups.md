# Lookups from the local cache

## Problem

A lookup on a busy primary took a probe of three peers, a forward and six thread handoffs, all through the log loops that also commit. On a standby it
registered a snapshot with the applier for nearly every commit point. The target is twice PostgreSQL's rate on both.

## Options

| Option | Verdict |
|---|---|
| An answered probe covers the next 100 ms, and executors announce the pages of each frame | A reviewer, a model, prototyped it: 173,000 to 215,000/s. Rejected: a client can see its instance die within the 100 ms, and a commit point can overtake an announcement |
| Announcements, with a probe beside each read | Not built. Frames would reach the applier only after all peers had confirmed them, and the busiest loop would announce even without lookups |
| **The probe asks for the last change of the pages that were read** | Chosen. It needs no announcement, so the race does not exist. A commit pays one table entry per changed page |

The probe follows the read instead of running beside it, because the read takes a few microseconds and finds the pages to ask for. It has its own loop.

## Results

32 virtual AMD EPYC cores, TLS, volumes in memory, 64 pgbench clients on 200,000 accounts beside 5,000 payments/s, 4 s per run, in alternation.
The host became busy after the second pair (steal of 4 to 12 s per run). The new version also has the [TLS changes](tls-cost.md).

| Lookups/s | Before | After | PostgreSQL 15, one run on the busy host, without TLS |
|---|---|---|---|
| Primary | 39,070; 47,352; 28,778 | 84,555; output lost; 44,581 | 116,823 |
| Standby | 182,435; 201,041; 160,803 | 279,502; 231,681; 209,693 | 108,777 |

On the standby a lookup fell from 36 to 27 µs on its thread, and all eight session threads and pgbench were over 90% busy. That is about twice PostgreSQL on the busy host; an earlier quiet run of PostgreSQL had 168,000/s.

**The primary misses its target.** Its limit is latency: 64 clients at a median of 0.6 ms. A lookup waits for the batch in flight and then for its own, and each
validator loop sends and receives six messages per round. Those loops were 77% busy, at 36 µs per lookup. Twice PostgreSQL needs under 0.2 ms per lookup,
with four thread wake-ups and a round trip between processes on top of the client's. More clients should only enlarge the batches; that was not measured.

## Costs elsewhere

- An instance that reads cached pages receives the applier's change lists. On a standby those cost about 4 µs per payment for four instances; a primary with lookups now pays that too. `mixed` was not measured.
- The first version loaded the page of every fourth miss. Lookups of recent rows with random keys would then fetch a page per four lookups for nothing, so a budget that hits refill replaced it, after the runs above.

## Not built

- Carrying a peer's answer on the next request in the other direction would halve the messages.
- A table by row instead of by page would keep a lookup local when only a neighbor has changed.

## Tests

The dead-origin tests had idled for 100 ms before the death, so a probe's validity would have expired. They now read every 2 ms until the death.

## Lookups of recent rows

`mixed` fell from 59,000 to 50,000 payments/s with this design. Its lookups read recent payments, whose leaves are missing or have changed. Such an attempt ran the statement twice, fetched the message, waited for a validation, and then needed the writer anyway.

| Option | Verdict |
|---|---|
| Always use the writer while the commit point is behind | A reviewer, a model, measured +14% on `mixed`. Rejected, because `primary-lookups` would lose its gain |
| Validate before fetching the values | Not built. The second run can read further pages, so it would change the fence, and the writer's path finds the fetched value in the cache anyway |
| One hit rate per session thread | Rejected. Lookups of balances would hide the misses of payments |
| **A credit per statement** | Chosen. A hit adds 1 and a miss takes 1, up to 1,024; without credit one lookup in 16 tries. A hit that needed a large value adds an eighth, because it saves the session nothing. At first it added nothing, which would have sent even lookups with 99% hits to the one writer |

It only omits attempts, so the validation is unchanged. On a busy machine with storage in memory, in one overloaded run each, the validator loops fell from 21.9 to 4.3 µs per payment, and the snapshot loops from 32 to 23 µs.
The cached attempts had been 15% of the primary's session threads. `repeat()`, which the batches call and which copied each repetition separately, had been another 5%.

`primary-lookups` still uses the cache: its validator loops took 41 µs per lookup, against 31 before on a less busy machine.
The other half of the loss was not located. The remaining profile is flat, with a third in `send` and `recv`; it was not compared with one of 0.6.0.

**Cost.** After the first 1,024 misses, a cold table enters the cache up to 16 times more slowly, until half of the attempts succeed.
