# Dividing the writer

**Nothing here is built.** It is the design for the step after [the local changes](../measurements/writer-cpu-time.md), with the figures of a model.

## Problem

One thread executes all payments on one set of accounts, and at saturation it is 95% busy. It needed 7.7 µs per payment of the main job, and a p99 of 10 ms at 120,000/s allows about 4.5.
A call of the ledger needed 50 µs, and 30,000/s allows 33 for everything. Both profiles are flat: a payment takes about 19,000 instructions in the executor and a call 165,000, and
no function has more than a few percent. Local changes and a profile-guided build each remove about a fifth. So 300,000 small payments/s, or the ledger with slack, need a second thread.

## The model

`benchmarks/model_divided_writer.py` draws 65,536 payments with the account distributions of `redoguard bench` (Zipf 0.99 on 10,000,000 accounts) and of the ledger (Zipf 1.05 on 200,000, payers in groups of 100).
A payment holds its resources for its whole run, and starts once the earlier ones of its batch that share one have ended. A batch ends with a barrier.

Assumed, not measured: 6.5 and 42 µs per payment, 0.3 µs for a page that another thread has changed last, and 1 µs for the barrier. The model has no splits, missing pages or sleeping threads,
no serial part, and no memory bandwidth. Its speedups are therefore upper bounds.

| Design | Measure | Main job, 2; 4; 8 threads | Ledger |
|---|---|---|---|
| A. A writer for each range of accounts | Payments that need two writers | 50; 75; 87% | 50; 75; 88% |
| B. Threads ordered by all written pages | Speedup | 1.0 | 1.0 |
| C. Ordered by the leaves of the accounts, batches of 16 | Speedup | 1.9; 3.5; 5.5 | 2.0; 3.8; 6.0 |
| The same in batches of 64 | Speedup | 1.9; 3.7; 6.5 | 2.0; 3.9; 6.9 |
| D. Ordered by rows, batches of 64 | Speedup | 1.9; 3.8; 6.6 | 2.0; 3.9; 7.0 |
| E. Speculative runs on other threads, which the writer validates | Payments that run again, with 4; 16; 64 in flight | 7; 19; 32% | 6; 16; 30% |

- **The hot accounts are no obstacle.** The busiest is in about a tenth of the payments, which bounds the speedup near 10.
- **The pages that every payment writes are.** The main job has one, the value counter of its table and granule. The ledger also appends to the last leaves of five ascending keys.
- **Rows gain nothing over leaves**, because the hot accounts are scattered. A table that fits into a few leaves, like the settlement accounts of `five-rows`, would differ; the model lacks that case.
- A exists today as several instances. A page moves only after its redo is accepted, so [that lost](hot-pages.md).
- E needs no predicted keys. But the writer would still search, change and log every page, which is about half of a payment of the main job, and repeat a fifth of the runs. It gains less than a factor of two there.

## The design: C, with lanes

A writer gets two to four *lanes*. Each is a thread with its own `ProgramExecutor`, `ShortRun` and record buffer. The present thread remains the coordinator and is lane 0.

1. **Phases.** The page table, ownership messages, eviction, the lock table and sliced runs stay on the coordinator, and run only between batches. During a batch the lanes read those structures and do not change them.
   So none needs a lock, and [the invariants](../../src/cluster/writer/README.md#invariants) of ownership stay as they are.
2. **A latch for each page.** `WriterPage::run_number` and `write_index` become one atomic word with the lane that writes the page, or the lanes that read it. A run takes it at its first use and keeps it until its record is complete.
   A run that meets a conflicting latch rolls back through its undo, and runs again later. Nobody waits, so there is no deadlock. Correctness rests on these latches alone.
3. **Predicted leaves only avoid those repetitions.** Each lane runs `request_leaves` for its share of the batch, and payments with a common leaf go to one lane, in their order. A call has predicted rows already, for placement.
4. **Hints.** Inner nodes are changed in place today. A lane that needs a split, a new page or a missing page therefore leaves its program to the coordinator, which runs it alone after the barrier.
   That is one payment in 50 to 100 for the main job, but an estimated one call in ten for the ledger, which would bound four lanes near 3. Copy-on-write inner nodes would remove that.
5. **SCNs and the record.** A lane issues the SCN from the shared `ScnClock` while it holds its latches, so the SCNs of a page ascend. The coordinator merges the buffers by SCN into one frame. The stream and its format are unchanged, and so is apply.
6. **The shared pages are divided.** Lane `n` allocates and counts values in the pages of another stream, as `uses_next_stream` already does; with eight streams and four instances, four are unused. Ascending keys need a block
   of each sequence for each lane, so a lane would take the programs of certain origins first. A key that starts with `now()` cannot be divided that way, and **the ledger's `payments` has one**.
   Such an insert would have to take its latch last: checked and encoded in the lane, and applied by the coordinator in SCN order, which repeats the transaction after a duplicate. That is the hardest part.
7. **Lanes sleep below the need.** A wake-up costs 50 µs or more on these hosts, half of a batch of 16. Lanes therefore spin while more than two batches are queued, and otherwise the coordinator runs alone, as today.
8. **The simulator** runs the lanes as coroutines that switch at every first use of a page, by its seed.

## What to expect

The coordinator's own work, which is taking tasks, merging and publishing, is about a tenth of a payment of the main job. With that serial part the model's 1.9 and 3.5 become 1.7 and 2.8, so about 3.8 and 2.3 µs.
Two lanes would meet the main job's 4.5 µs, and two the ledger's 33 µs once step 6 is solved. The session threads (93% busy) and the executor's log loop (76 to 90%) saturate at about the same rate as the writer does today,
so lanes alone would not raise the main job's rate. The ledger, whose only limit is the writer, should come first.

Steps, each of which can be tested alone: latches and two lanes as coroutines in the simulator; threads for precomputed programs; streams for each lane; calls, with the late inserts.
