# The writer thread under the clearing ledger

The ledger load with its outbox workers must reach 30,000 payments/s, which allows 33 µs per payment on the writer thread. **It still misses that by more than half.**
Local changes removed about 5% of some 75 µs. The rest needs the redesigns in [Calls of functions on the writer](../decisions/calls-on-the-writer.md#open).

## Method

One instance per site, memory-backed storage, no TLS, 128 clients in a closed loop for 12 s, and a machine with 32 cores and a load average of 140 to 450. Rates are meaningless there,
and the CPU time of one build varied from 69 to 106 µs per payment. The machine has no hardware counters. So a change is judged by the share of its symbols in `perf record -e cpu-clock` of the
writer thread, in three alternating runs. The changes were built together, but they affect different symbols.

## Changes

| Change | Measure | Before | After |
|---|---|---|---|
| A direct-mapped cache of 1,024 entries in front of the page table, whose lookups missed the processor's cache even for hot pages | Page lookups, % | 8.2, 8.4, 8.6 | 5.5, 5.7, 5.7 |
| Two descents instead of 48 for a group of keys in one leaf, such as a worker's batch | `request_leaves` and its callees, % | 5.5, 6.0, 5.8 | 4.4, 4.4, 4.7 |
| Inline storage for the key lists and the `QueryState` of a statement | Allocator, % | 6.5, 6.0, 5.9 | 6.4, 5.3, 6.1 |
| All, with both builds running at the same time, four pairs | CPU per payment, µs | 92, 106, 92, 89 | 88, 94, 92, 85 |

The third gain is within the noise of `perf`. Callgrind counts 0.7% fewer instructions in a session test that repeats each call several times and uses glibc's allocator.
Sequential runs did not resolve the total: 77, 72 and 75 µs against 69, 78 and 71 for a first version, and then 72, 77 and 76 against 91, 77 and 89, beside builds and tests. The share of `md5`, whose work is constant,
did not fall in two of those three runs, so I attribute the difference to the machine.

The page cache is neutral for `redoguard bench`, whose descents prefetch the table: page lookups and descents took 19.5, 19.4 and 18.7% before, and 20.1, 19.7 and 17.0% after.

## What did not help

- **Inline fields for scalar variables** (commit "Keep scalar variables and short key lists of a statement inline", partly reverted by a later one). The allocator lost about 1.2 points and the routine's symbols gained 1.6.
  Callgrind showed no difference. Moving an `InlinedVector` moves its element, and the release build keeps Abseil's assertions.
- **Not hashing the rows that `SKIP LOCKED` skips.** The symbols of locks stayed at 4%.

## What remains

Inclusive shares before the changes, from 1,332 call stacks. The indented rows overlap.

| Work | % |
|---|---|
| The payment's function | 61 |
| &emsp;Its five `INSERT` statements, with their expressions and indexes | 22 |
| &emsp;`md5` of the message | 5 to 6 |
| &emsp;Finding the plans and parameters of its statements | 3 |
| &emsp;Foreign keys | 3 |
| Other statements, mostly those of the outbox workers, which read every row that another worker has locked | 22 |
| Commit, event loop and kernel | 17 |

By symbol, after the changes: searches in nodes 12%, the routine's own code 7%, `md5` 6%, the allocator 6%, page lookups 6%, `memmove` 4.5%, `request_leaves` 4.4% and locks 4%.
No function of the executor has 2% by itself, and the hot instructions of the searches are the first loads from a page.

Even without the workers and `md5`, about 50 µs would remain. So the target needs either a compiled form of a routine, without an `Execution`, a plan lookup and a row copy per statement,
or more than one executing thread. I did not try link-time or profile-guided optimization, or `NDEBUG`; the server has 8,800 calls of library assertions.
