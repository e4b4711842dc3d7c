# The load generator and the suite

## CPU time per payment

The generator shares the cores with three sites, and one of its threads saturated near 25,000 payments/s. A profile at 30,000/s
on 32 cores showed 38 µs per payment:

| Part | Share |
|---|---|
| `send`, which on loopback also runs the receiver's TCP input and wakes its thread | 50% |
| libpq, libc and malloc, mostly cache misses on each connection's buffers and result objects | 20% |
| `epoll_wait` and `recv` | 17% |
| Generating the message and the accounts | 3% |

There was already one `send` and one `recv` per payment, and timers did not show. So only the user-space part could go.

| Change | Result (8 cores, saturated, two alternating runs each) | Kept |
|---|---|---|
| Write libpq's bytes from one buffer per thread; look for expired requests every 50 ms; one thread per 20,000/s instead of 12,000/s. Measured together | 38.3 and 38.8 µs to 27.1 and 32.0 µs | Yes |
| An OpenSSL library context for each connecting thread, and more such threads before the load | A run of 4 s on 1,200 connections took 17.5 and 16.7 s in all, now 11.3 and 11.6 s | Yes |

The second was a surprise: during the start, 55% of the process's time was `pthread_rwlock` calls inside SCRAM. The same
happened after a failover, when the client opened connections to the new primary. `strace` shows equal requests from both versions.

Not tried: io_uring, which saves only the system call entries; and a longer timer interval, which would add to the measured latency.

## A wrong result that the client caused

With the synchronous standby lost, the first answer to some payments came after 4.6 s, although no attempt took more than 1.5 s.
The payments with an unknown outcome used up the limit of unfinished transactions, so no new one was sent until the standby
returned. They no longer count while they wait for their next attempt.

## Large transactions beside payments

2,000 payments/s on 8 cores, with a probe around each execution on the writer:

| Statement | On the writer thread | Payments |
|---|---|---|
| INSERT of 10,000 literal rows | 88 ms to parse, 9 ms to execute | p99 184 ms, gap 88 ms |
| COPY of 100,000 rows | 37 to 50 ms | p99 293 ms, gap 139 ms |
| COPY of 1,000,000 rows | 841 ms | Gap 1.8 s, which began after the execution |
| DELETE of 100,000 rows | 149 to 165 ms; see [tree.md](tree.md) for the repeated executions | p99 500 ms, gap 164 ms |

Commits on all instances stop during such an execution, because every reply waits for all writers to confirm its SCN.

## Keeping the suite short and fair

- Loading 10,000,000 accounts took 20 s on 8 cores, so clusters start from a copy of a loaded one.
- A backlog needs redo that is on a standby's disk but not applied. Stopping the standby would measure its link too. Cutting off one idle
  thread lets the other three arrive while the merge waits.
- An instance that is cut off from the synchronous standby has only its commits in flight unsent, however long the cut lasts. So one case
  cuts that link and another the link to the asynchronous standby. Both showed 2.0 s of unsent redo, and gaps of 267 and 256 ms at 8,000/s.
- PostgreSQL's first backlog of 100-character payments had 5.8 KB of WAL per payment, nearly all of it page images after the checkpoint
  between cases. The suite now touches every account page after that checkpoint, which left 0.6 KB.
- Peak memory first seemed to double with ten times the data (406 to 804 MiB). The preload had filled the bounded redo buffers. With
  a restart after the preload, the sizes peak at 154 and 345 MiB (a cache of 256 MiB; one run each, on different commits).

## The limit of one thread

A saturated load thread on a busy machine took 28 µs per payment, and 25 µs with 100 characters. The kernel had 89% of that: `send` 71 to 76%, `recv` 8 to 10% and `epoll_wait` 5%. So 120,000/s needs 3.4 cores, and
300,000/s needs about 7, not the 4 that we wanted. Only several payments per write would lower that, and they would make the workload cheaper for the server too.

## Several machines

Separate runs cannot verify the balances that they share, and their percentiles cannot be merged. A protocol between the generators would need ports and credentials of its own. So the processes of a run exchange their
start signal and their records through a table of the database under test. The starts differ by a poll interval and a few round trips. That is too much for the history checker, so `--record` has one machine's payments.
