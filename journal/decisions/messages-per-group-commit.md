# Messages per group commit

All storage was in memory, with TLS. *Quiet* is 32 otherwise idle virtual AMD EPYC cores, with three alternating runs of 4 or 5 s and a drift of 10%. *Busy* is a machine with a load average of 15 to 160,
where only shares and counts mean something.

## Problem

The log loops took 51 µs per payment at 60,000/s and 21 to 26 µs at saturation, so about the same number of cores at both rates. A profile at 50,000/s (busy) had, in % of each thread:

| Thread | `sendmsg` | Reading sockets; of that, pure TCP ACKs | `epoll_wait` and wake-ups | zstd | `memmove` |
|---|---|---|---|---|---|
| Executor's log | 22 | 11; 7 | 10 | 15 | 7 |
| An origin's log | 25 | 14; 9 | 15 | | 6 |
| Storage of a | 28 | 9; 1 | 17 | | 12 |
| Storage of b | 19 | 12; 5 | 13 | | 15 |

A transmission costs about 9 µs to send and as much to receive, whatever its size. By count, four instances exchanged up to 45 per 700 µs with each other, and got 15 from storage.

## Kept

| Change | By itself |
|---|---|
| **Storage sends durability reports with the next acceptance.** Of its 15 transmissions, 5 remain | At 60,000/s, quiet, on top of the executor's probes: storage 32.9, 32.6, 32.0 → 31.5, 30.1, 30.2 µs; logs 38.8, 38.7, 38.1 → 39.3, 36.4, 37.7 µs; p99 12.0, 11.4, 18.8 → 11.6, 11.1, 10.6 ms |
| **TLS input has a buffer outside OpenSSL** | Storage copies each received byte 0.7 more times instead of 2.1 (busy). Not timed by itself |
| **TLS output avoids one alignment** | The share of the plaintext that is copied at 2 GB/s fell from 42% to 0 (busy). Not timed by itself |

## Rejected

**Every change that saved CPU time by waiting for another group commit or another loop cost more latency than the idle time returned.** The utilization of a loop that batches says little:
the executor's log is 95% busy at 60,000/s with a p99 below 9 ms, and 76 to 90% at saturation, where the writer and the sessions set the rate. All rows are from the quiet machine at 60,000/s; runs with much steal are left out.

| Build | p50/p99, ms | Logs, µs; the executor's | Commit |
|---|---|---|---|
| Each origin probes, first series | 5.9/11.0; 5.7/8.1; 6.6/16.6 | 51; 94% | c8854e96 |
| The executor probes for all origins, and results share the transmission of its next group commit. At most 18 transmissions remain between the instances | 6.7/12.0; 6.8/11.4; 6.4/18.8 | 38 to 39; 81% | add40a69 |
| Each origin probes, second series | **5.8/8.8; 5.7/8.5** | 52; 95% | |
| The executor probes, with the kept changes | 6.3/11.0; 6.2/12.9 | 36 to 38; 79% | 5eeb2301 |
| That, and origins move their group commits to their answers to the executor | 7.2/12.9; 6.5/28.1; 6.4/10.6 | 35 to 37 | Not in the history |
| That, and the standby's ingest has a loop of its own, which was 64% busy | 6.6/26.6; 6.7/10.8; 6.6/10.7 | | Not in the history |
| The executor probes, and compresses records above 16 KiB on another loop | 6.9/12.5; 7.0/12.8; 6.9/11.7 | 34 to 35; 68% | 3d9b8ae3, with 32 KiB |
| Each origin probes, third series | **6.0/10.1; 5.8/9.1; 5.6/8.2** | 52; 95% | |
| The executor probes, origins delegate with each answer to it, and records above 32 KiB are compressed on another loop | 6.3/10.1; 6.2/11.0; 6.4/34.2 | 34 to 37; 76% | 50cea608 |
| That, with 6 instead of 12 µs of interval per transaction of the backlog | 6.0/9.1; 6.0/10.7; 5.8/9.5 | 39 to 41; 87% | Not in the history |

The last row nearly recovers the latency and still saves 12 µs, so it is where a next attempt should start. At 100,000/s it had 9.0/19.3, 9.2/87.8 and 9.4/19.2 ms, without a run of the origins' probes beside it.
The kept changes were timed only on top of the executor's probes.

### The probe

[Bug 1.6](../bugs/1.6-commit-after-origin-died.md) requires that every member has shown a sign of life after a program's arrival, before it runs. It does not matter who asked.

| Option | Verdict |
|---|---|
| The executor probes when a program arrives | One more serial round trip |
| The executor relays the answers, and the origin holds the program | No new state at the executor, but one more round trip and one more group commit |
| The program carries its age, and any probe that the executor sent within that time counts | No message and hardly any wait under load. But the fence would depend on the rates of two clocks, and an idle executor needs a second mechanism |
| The peers answer the origin's probe to the executor, and storage reports the acceptance there too | The only one that saves time on a slow network, half a round trip of 4.5. It needs more messages than before, and these limit one machine. Not built |
| The origin delegates while storage accepts the values, and the executor holds the program | Built, and reverted. It takes 1.5 local round trips before the run, as before |

The origin must still forward only to an executor that has answered after the program's arrival. Otherwise the programs of 300 ms would go to a dead executor, and be refused afterwards.

I had expected no change of the latency, because the delegation overlaps the acceptance. By reading, not by a trace, I had missed three small waits: for the executor's next group commit, for the latest probe instead of the first sufficient one,
and in the writer's queue, which now got the programs of all origins at once. They would explain the median; why the p99 rose by 3 ms is not known. I should have waited for the quiet machine before merging.

The first version of `PaymentOfADeadOriginDoesNotRunAfterItsForwardedRepetition` also passed without the executor's hold, because the repetition waited for the delayed link from storage. Without values it failed on all eight seeds. The test remains, because it also holds for the origin's probe.

### Copies in TLS

A preloaded `memcpy` that counted bytes by caller found both causes; the profile showed only `memmove`.

- With read-ahead, OpenSSL 3.0 moves everything that it has buffered to the front of its buffer after each record. With a buffer of 128 KiB, storage moved 1,125 MiB to receive 533 MiB.
- glibc 2.36 copies more than 2 KiB with `rep movsb`. On AMD Zen 4 that runs at 1.7 to 2.7 GB/s instead of 40 if the destination's offset in its page is 1 to 15 bytes above the source's.
  OpenSSL puts the plaintext at offset 8 of a page-aligned buffer, and 42% of it came from another page-aligned one.

## Not built

- **Fewer pure ACKs.** The links between instances carry data in one direction each, so every read sends an ACK. `TCP_QUICKACK` would halve them, but can delay one by 40 ms, and the effect on the tail could not be measured. One connection per pair would remove them.
- **Acknowledgements of the standby only to the executor,** which would pass them on. That saves 6 of 8 per 700 µs, and costs half a group commit of latency.
- **`splice` in the link proxy.** Copies and page allocation are 17% of its busiest thread; the rest is per message.
