# Deferring statements without knowing the future

## Problem

A transaction that arrives in one round trip must run only on the writer. When its first Execute is decoded, the session does
not know whether COMMIT follows before the Sync; the rest may still be on the network. Responses must also stay in protocol
order, and an error in statement `k` must look as if the later messages had been skipped, including a Parse among them.

## Options

Only the last was built.

- **Look ahead, then process.** A first pass simulates Parse, Bind and SET to build the program, and a second produces the
  responses. The logic exists twice, and an error that only the second pass finds would follow a commit.
- **Defer, and run the deferred statements on a snapshot when something else arrives.** One pass, but a Parse that was answered
  from an outdated cached plan has already converted its parameters to the wrong types.
- **Defer, and rewind.** One set of handlers. The input is kept, session state has an undo log, and anything except a successful
  commit repeats the messages on the snapshot. It also gives the retry of a conflict that the client has not seen. The cost is
  that an extended-protocol read is decoded and bound twice; `run_bind` was 2.5% of a primary instance's samples under tpcb-like,
  against 21% for `send`.

## Checking

Seeded random message sequences go to RedoGuard and PostgreSQL 15, and every response is compared (120 seeds of 400 round trips).
It found two wrong guesses about one rule: a missing portal is 34000 even in a failed block, and the portals of a failed block
exist until it ends. It also showed that PostgreSQL hides the rows of a suspended `UPDATE ... RETURNING` from a later update until
the next Parse, so that update skips them. RedoGuard updates them, and the generator avoids the case.

## Measurements

All on a 32-core machine shared with builds and other clusters (load average 15 to 75), so throughput is a lower bound.

| What | Result |
|---|---|
| Session threads' share of a primary instance's CPU, 10,000 payments/s on four instances | 20%, most of it in system calls |
| Session CPU per payment at 7,000 to 9,900/s, three runs each | 53, 59, 66 µs; with TLS 72, 73, 84 µs |
| Anonymous memory per connection, at 2,400 connections that each ran a read | about 14 KiB |
| pgbench tpcb-like, prepared, scale 100, with 400, 1,000 and 2,000 clients | 16,100, 21,300 and 25,000/s |

tpcb-like misses 50,000/s in these runs. Session threads were 30 to 45% busy, and the machine had 17 to 19% I/O wait. Each
transaction makes seven round trips and waits for its snapshot to be applied, for the protection of the teller and branch pages
that it reads, and for its commit.

`pgbench -i -s 30` first lost its connection: one 400 MB append was taken for a slow disk, and the instance left the site. The
threshold now grows with the size of the append, and scale 100 loads in 30 s.

## CPU per transaction

One instance per site with two session threads, on 8 cores. CPU time of the primary's session threads, alternately; compression
of large values is in both versions. A payment's 65 µs are about 30 in the kernel, 14 in zstd and 20 in our code, whose profile is
flat and consists of cache misses. A payment makes one `recv` and one `send`. In tpcb-like the seven sends are a third.

| µs per transaction | Before | After the changes below |
|---|---|---|
| Prepared payments, 12,000/s | 65; 67; 68 | 66; 65; 66 |
| The simple protocol, 12,000/s | 62; 63; 68; 69 | 67; 70; 71; 69 |
| 8,000 payments and 4,000 lookups per second, per payment | 117; 111; 117 | 112; 115; 110 |
| tpcb-like, scale 5, 5,000/s | 240; 238; 227 | 221; 228; 209 |

So only tpcb-like gained more than the noise. The simple protocol may have lost a few µs; its profile shows no new cost.

| Change | By itself | Kept |
|---|---|---|
| No deferral and rewind if Sync follows Execute | tpcb-like 243 and 227 to 221 µs | Yes |
| Prefetching a fiber's stack before resuming it | Payments 72 to 65 and 67 µs, which the runs above did not repeat; `jump_fcontext` and the prefetch together cost what the first did alone | Yes |
| No digest for the last read of an implicit transaction | libcrypto was 4% of the samples with lookups | Yes |
| No TLS read that would return EAGAIN | One system call per round trip; not timed | Yes |
| No eventfd write to a thread that is polling | Saves the writer's thread a system call; not timed, because 8 cores do not poll | Yes |
| Statement, gap and undo lists inside the session object | 65 and 67 to 64 and 62 µs; tpcb-like no better | No |
| Polling at most every 300 µs while 8 callbacks are pending | Context switches in tpcb-like 2.6 to 1.5 per transaction, but 249 and 244 to 263 and 258 µs; payments 73 and 72 to 75 and 77 µs | No |

Fewer threads gain more than any of these, because they sleep less: at 15,000/s, 4, 2 and 1 threads took 73, 65 and 51 µs per
payment. A wrong guess was that parsing makes the simple protocol expensive; scanning and replacing literals are 3% of its samples.

## Memory

With 4,000 connections, each kept 19 KiB after a write, 94 KiB after a result of 240 KB, and 390 KiB after a statement nested 150
deep: the output buffer never shrank below 256 KiB, and the parser's stack pages stayed mapped. With buffers that shrink after each
round trip and stacks trimmed in turn, the figures are 19, 27 and 58 KiB.

## The attempt at 20 µs per payment

One saturated session thread served 250 connections, with an engine that answers after 4 ms. The machine had a load average of 16 to 60, and equal runs differed by up to a third.
The quietest profile, of 47 µs per payment, shows why the target of 20 µs without compression is missed:

| Part | µs |
|---|---|
| One `send`, which on loopback also runs the client's TCP input | 11.7 |
| One `recv`, and the rest of the kernel | 5.1 |
| zstd | 11.2 |
| Protocol, program and copies; no function above 1.4 | 18.9 |

There is no timer or epoll change per payment. Allocations remain, and take 1.2 µs. With 2,000 connections one run took 41 µs, so more connections add nothing once the cache is exceeded.

| Change | By itself | Kept |
|---|---|---|
| UTF-8 validation in explicit vectors, which also counts the characters | Its share of the samples fell from 2.4 to 0.9%, and the separate count's 0.6% is gone | Yes |
| Inlining the functions that return an optional position for each message | They had 2% of the samples, in stalled store forwarding; the total did not change measurably | Yes |
| No `SSL_read` while nothing is pending | No measurable change; the pipeline lookahead would otherwise add such a read | Yes |
| Prefetching the session's heap objects when a request arrives; when its result arrives | With 100 characters, 33.1 and 30.7 µs became 33.0 and 30.6; 31.2 and 30.0 | No |
| Prefetching the input buffer; the parameter and value buffers | 51.5 and 52.9 µs became 54.2 and 56.0; 52.9 and 53.9 | No |
| Stacks at different offsets, against TLB conflicts | 55.1 and 49.8 µs | No |
| While results arrive densely, sleeping until the next one instead of until the next request | On a cluster at 5,000/s per thread, sleeps per payment fell from 0.75 to 0.26, and 104 and 105 µs to 88 and 88. But the p50 rose from 3.9 to 4.5 ms, and lookups would wait too | No |

Our guess was that serial cache misses dominate and that prefetching would overlap them. It did not help. We also took a TLS change for a gain of 10 µs, until two binaries without that change differed as much.

TLS adds about 15% of the samples in OpenSSL, or 11 µs when scaled by zstd's time, against a target of 4. Preferring AES-128 and keeping the record buffers gave nothing that exceeded the noise.
A record layer of our own with one cipher context per thread would avoid OpenSSL's per-connection state. It was not built, because its faults would be security faults.

## After bit packing

A profile at a load average of 130 divided the sessions' time into 37% kernel, 31% our code, 23% Zstandard and 8% copies and allocation. [Bit packing](compression.md#bit-packing) removed most of
the third part. **The target of 100 µs for all servers is still missed:** the one `recv` and one `send` of a payment, with their wake-ups, take about 25 µs, and the sessions about 60.

Runs in turn differed by more than any change. Starting the instances of one cluster from different binaries works better, because all of them see the same host at the same time.

| Change | By itself, on one instance beside two others | Kept |
|---|---|---|
| jemalloc. We guessed that its last-in, first-out caches would keep short-lived objects in the CPU's cache | Sessions took 63, 68 and 72 µs, against 59 to 68 µs | No |
| Unix domain sockets between the servers of one machine | At 20,000/s the log loop took 63, 55 and 51 µs per payment, against 68, 59 and 57 µs. With lookups, 7 to 12% less | No: a deployment has its instances on separate machines |
