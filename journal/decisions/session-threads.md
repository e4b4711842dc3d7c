# The CPU time of a session thread

## Problem

Session threads saturate together with the writer, at 61 to 69 µs per payment. The aim was half of that. **It is missed: the cluster gained about 5%.**

A profile at 40,000 payments/s (busy machine, storage in memory) had no function above 8%:

| Part | Share |
|---|---|
| Kernel: `send`, with the loopback delivery and 7.4% for waking the client | 23% |
| Kernel: `recv` and `epoll_wait`. There is one `recv` and one `send` per payment, and none ends in `EAGAIN` | 11% |
| OpenSSL and the cipher | About 12% |
| Validating, packing and copying the large value | 7% |
| Other own code, `memcpy` and the allocator | About 45% |

About 30% of all samples were on fewer than 200 instructions, mostly the first access to an object of the connection.

## Method

Runs on the busy machine differed by 30%, so a temporary program ran one session thread against a stub engine that answers after 6 ms, with 300 to 500 libpq connections over TLS.
It switched each change on and off every 30 to 60 ms within one run, and compared the thread's CPU time per payment. The ratios repeat within about 2%.
With 12 connections, whose memory stays cached, a payment took 37 µs; with 300 it took 51 µs. So cache misses could give at most 27%.

## Options

| Change | Gain by itself, against the stub | Verdict |
|---|---|---|
| Prefetch the connection's stack, buffers, statements and TLS state into the second-level cache | 14 to 16% with prepared statements, 11% with unnamed ones, 10% for a call, 7% with the simple protocol; against no prefetch, although the stack had one before | Chosen first. It lost in the cluster, see below |
| **The same into the first-level cache** | 6 to 8% | Chosen |
| **Pack and unpack with AVX-512** | 3 to 4% | Chosen. Calls and lookups also unpack, which was 6% of a call |
| **Copy a large reply to another page offset before `SSL_write`** | 4% for a row of 4,000 characters, 12% for 100 such rows | Chosen. On Zen 4 a `memcpy` of 4,200 bytes took 2,417 ns instead of 75 ns if the destination's page offset was 8 above the source's |
| Prefetch all of the next fiber's memory while the current one runs | −7 to −10% | Only its stack is prefetched early |
| Prefetch after the `recv` instead of before it | −3 to −5% | |
| Also prefetch the cipher contexts, the index of the prepared statements, the awaited result or the buffer of the values | Below 2% each | |
| Run a batch of fibers in stages (receive, process, encrypt, send), for the instruction cache | −3 to −11% | The fibers evict each other's data |
| Send all replies at the end of a batch; the same with one `io_uring_enter` | 1.5%; 2% | The cost is in TCP, not in entering the kernel. It would delay replies |
| Read the clock in every fourth step; skip the check for a revoked user; a read buffer of 16 KiB | Below 2% each | The clock's samples are misses that it waits for |
| Kernel TLS | Not measured | This kernel lacks it |

In the cluster (32 quiet cores, storage in memory, three alternating runs):

| Build | Session µs per payment |
|---|---|
| Before, at 100,000/s; at 60,000/s | 65, 67, 66; 75 |
| With prefetching into the second level and AVX-512, and other changes outside the sessions | 63, 64, 64; 71 |
| Four threads per instance instead of two, at 60,000/s | 91, 89, 91 against 77, 75, 83, with no better rate or latency. `dev up` keeps two |

I expected the stub's 18% there. So I repeated the switching inside the session threads of a saturated cluster (busy machine, storage in memory, 1,000 connections), every 20 ms. In µs per payment, with a standard error of 0.7 to 1.6:

| Run | No prefetch | Into the second level | Into the first level |
|---|---|---|---|
| 1 | 59.1 | 57.2 | 55.5 |
| 2 | 61.8 | 59.2 | 56.9 |
| 3 | 59.5 | 57.9 | 56.6 |

**The stub had ranked the two the wrong way round**, so the other small verdicts above are uncertain too. In the cluster, leaving out the TLS state, the buffers and the deeper stack frames cost 5% in run 2 with the first level, and nothing measurable with the second.
I did not find the cause of the difference. The stub's thread has one core and large batches; in the cluster, threads sleep and move between cores, which also evicts their code and shared state.

## What stands in the way

With all memory cached, the kernel alone takes 15 µs and the thread 37 µs. [The cached template](tls-cost.md#the-cached-template-not-built) would replace portals, logged statements and steps, which are about 24% of the profile, with an estimated 6%.
It was not built: it would leave about 50 µs, and needs a second path through the commit. Half of the time needs that, a cheaper record layer than OpenSSL 3.0's, and clients on other machines.

## The load generator

Its connections now share their TLS record buffers, bypass libpq's BIO, prefetch their TLS state and avoid the slow copy. Two simultaneous runs at 3,000/s took 66 and 70 µs per payment against 70 and 78 (busy machine). Its requests and checks are unchanged.

A busy thread could also read replies only at its timer's wake-ups, which would spare the sessions most of the 7.4% for waking it. On the busy machine the client took 35, 33 and 34 µs against 31, 36 and 35, and the wait
adds up to 150 µs to the measured latency. The commit "Read the replies of a busy bench thread at its timer's wake-ups" has it, and the next one reverts it.
