# The writer's CPU time: deleted prefetches, stalled loads and descents

At saturation the one executing writer took 7.7 µs per payment of the main job, and 50 µs per call of the ledger. The targets are 4.5 and 33 µs. **Neither is met by these changes**, which remove about a sixth of the first. A call has 6% fewer instructions, and its gain on a cluster is not resolved.
The rest needs a profile-guided build and [a second thread](../decisions/dividing-the-writer.md).

## Method

Except for [one series](#on-a-quiet-machine), the figures are from a **busy machine** (load 50 to 140 on 32 virtual cores) with **storage in memory**. The speed of a core changed by 40% between runs, so `executor_benchmark`'s time for the execution
is divided by its time for a session's step in the same run, which these changes hardly touch. Instructions are from Callgrind. Shares are from `perf record -e cpu-clock -g`, and hot instructions from the same samples.
For the ledger, a temporary variant of `executor_benchmark` called the function on pages in one array, with messages of 40 bytes.

A dependent load from memory took 200 ns on huge pages and 380 ns on small ones; independent loads took 19 and 29 ns each. So **one miss that overlaps nothing is 2.6% of a payment**, and ten overlapped ones cost the same.

## Changes

| Change | How it showed | Gain |
|---|---|---|
| `prefetch_address` | The grouped descent contained no call of `Node::prefetch_entries`. GCC 12 considers a function that only calls `__builtin_prefetch` pure, and deletes its calls within a unity file. Each row then missed on its entry, its fence and its free space | Execution / build: 2.28, 2.24, 2.47 → 2.18, 2.16, 2.28 |
| The header prefetches in a loop of their own; roots searched at once; one decoding of each program | 43% of the descent's own samples were on one prefetch, which retires only after its page walk | → 2.10, 2.14, 2.08 |
| Loads instead of prefetches for entries | The entry still missed after its prefetch: 2.8% of the executor, and 0.7% with a load | These three rows together: 1.96, 2.07, 1.97 → 1.85, 1.86, 1.83 in another series |
| `sql::Value` without tail padding | GCC copied 15 bytes by overlapping moves through the stack, so each copy stalled. In both workloads four of the 45 hottest instructions were such loads | |
| No `memcmp` for short keys; no copy of a packed header or an optional; the check of an integer column inline | Masked loads in `memcmp` had 6% of the executor, and `rep stos` for an empty optional 1% | |
| A dense array of up to 2^20 slots in front of the writer's page table | The hash table is sparse and has many MiB; the cache before it had 1,024 entries | Not separated; see the cluster below |
| One append for each page change | Two calls of `std::string::append` for each range | Not resolved |
| `LeafCache`: the last two leaves of each tree | Most of a call's descents end in a leaf that it has just used, or in the last one of an ascending key | Ledger 3.0 and 3.4%, the medians of alternating blocks of 1,000 calls |

The changes outside the writer's page table and record together, in `executor_benchmark` with 10,000,000 accounts, four alternating runs:

| Shape | µs before | µs after | Execution / bind, before → after |
|---|---|---|---|
| `ascending` | 4.96, 4.53, 4.48, 4.13 | 3.77, 3.95, 4.10, 3.88 | 2.93 → 2.44, -17% |
| `uuid` | 4.77, 4.66, 4.79, 4.22 | 4.45, 3.87, 3.64, 4.11 | 2.16 → 1.84, -15% |
| `indexed` | 6.70, 7.25, 6.96, 6.73 | 5.51, 5.92, 5.62, 5.64 | 4.29 → 3.51, -18% |

Instructions fell only from 19,500 to 18,300 per payment, and from 168,500 to 158,500 per call: most of the gain is in stalls.

On a cluster, one run each. The rates differ with the machine's load, so only the shares compare:

| Share of `ShortRunner::run_batch`, % | `zipf` before | After | Ledger without workers, before | After |
|---|---|---|---|---|
| `prepare_batch` | 30.8 | 25.4 | | |
| Locating a row during its statement | 11.5 | 6.5 | 19.5 | 16.0 |
| Writer µs per commit | 15.2 | 12.4 | 143 | 126 |

Two alternating pairs on four shared cores did not resolve a gain: `five-rows` took 14.6 and 13.0 µs before, and 11.1 and 13.5 after; the ledger 101 and 101 before, and 84 and 107 after.

**[The 7% that 0.8.0 had lost](cost-of-0.8.0.md) were most probably the deleted prefetches, not its fixes.** The program of 0.7.0 has the call of `Node::prefetch_entries`, and that of c8854e96 does not, although the source of the descent
asks for it in both. The check of encoded rows was only 82 of a payment's 19,500 instructions on the writer, and the work meters showed on no hot instruction. Both remain.

## On a quiet machine

Three runs of 4 s of `zipf` with 150,000/s offered, TLS and storage in memory, before the last change of the leaf cache. The writer took **7.1, 6.9 and 7.1 µs**, and 120,190, 122,376 and 124,706 payments/s committed.
The session threads, 95% busy, are now the limit. Earlier series at saturation had 8.4 to 8.8 µs and at most 114,000/s. They did not alternate with this one, and lack the changes of the sessions, the log and apply that this build has.

## What did not help

- **Interpolation search** in the grouped descent (commit "Interpolate the first comparisons of a grouped descent", reverted by a later one). It needs two dependent misses in a node instead of five, but a batch hides those already.
  The ratio was unchanged for `ascending` and `uuid`, and rose from 3.51 to 3.81 for `indexed`. Batches of one or two programs were not measured.
- **Rebuilding an entry of the leaf cache at each use** gained only 1 to 2%. The cache saves less than the 5% that I had estimated, because those descents were in the processor's cache.

## What remains

- The main job, as shares of `run_batch`: the grouped descent 25%, which is TLB and cache misses; the statements 44%; the record 8%. The rest is the program's runner. No function of the statements has more than 2% of the instructions.
- A call: preparing its 25 statements 16,000 instructions, foreign keys 17,000 with their descents, and rows of variables 10,000. `md5` of the message adds about 6% of the time and could move to the session.
- Only a quarter of `cache_size` is reserved on huge pages, and a writer may cache five eighths. Beyond that quarter a miss costs almost twice as much. Not changed, because that memory is never returned to the system.
