# Partial failures

## Problem

In 0.3.0 an instance was a member as long as its agent renewed a lease, and the agent needs neither the writer nor a link to another
instance. Every reply needs every member's clock. So one stalled writer loop, or one cut between two primary instances, stopped the site
for as long as the fault lasted, with health 200. A receiver that only the primary could not reach kept its role in the same way.

## Decision

Instances report facts with each renewal, and storage decides (`HealthArbiter`). The alternatives below were rejected by reasoning and not built.

| Alternative | Why not |
|---|---|
| The agent stops renewing while a loop stalls | Two timeouts in sequence take 1.4 s before the reconfiguration starts, and the only member of a site would be evicted too |
| The agent leaves the site | Leaving releases the lease at once, but the stalled writer has not seen that and could still reply |
| Each end of a failed link leaves, as after a closed connection | Both leave, both rejoin, and the site stops again |
| Judge links by the writers' gossip | It waits behind pages and relayed frames, confuses a busy peer with a failed link, and ends with the membership, so it cannot tell when to rejoin |
| Count a loop's stall in elapsed time | On one core beside 40 busy loops a task of 20 ms takes 800 ms, while the agent, which mostly sleeps, is scheduled promptly |
| A stall timeout long enough for the largest transaction | It would exceed the recovery time. Tasks announce their size instead |
| The receiver resigns when the primary is silent | It cannot tell a cut of its own link from the loss of the primary, when the role must stay with the warm cache |

## Wrong guesses

- The first version moved the receiver when the primary got no acknowledgements. With only the redo direction cut, acknowledgements kept
  arriving and commits stayed stopped, in the simulator and on real processes. Progress of the durable offset is no substitute, because one
  frame of 1 GiB shows none for seconds. Each acknowledgement now says whether any bytes have arrived.
- The first fix of the lag behind a deposed primary froze the frame time of each writer without the write lease. The lag is the minimum over the
  streams, so one such instance made every standby look stale. A writer now also uses the time that a leased peer vouches for.

## Measurements

The longest gap between acknowledgements on any surviving instance, from `tests/faults/test_partial_failures.py`: one run each, at 300 payments/s,
with all processes on a machine whose 32 cores were oversubscribed by other work.

| Fault | Gap |
|---|---|
| Writer loop blocked; spinning | 987 ms; 1,135 ms |
| Primary's apply loop; one apply worker | 369 ms; 903 ms |
| Standby's receiver loop; apply loop; one apply worker | 789 ms; 65 ms; 656 ms |
| a.1 cut from all peers; a.3 to a.1 cut one way | 1,016 ms; 933 ms |
| Receiver cut both ways; towards the primary; from the primary | 744 ms; 710 ms; 742 ms |
| Apply stalled on the only standby instance, maximum availability | 917 ms |

## A false alarm: slow memory in a new applier

One demo run, at a load average of 76 and with the default cache, evicted seven appliers in 25 s. Each time an apply worker made no progress for 0.6 to 3.5 s, a few
seconds after its role began, and the successor then did the same.

To reproduce it, a cluster with a cache of 2 GiB ran 1,000 payments/s, site b shared two cores with 10 or 24 busy loops, and its receiver was killed three or four times. Both runs
of the old build had false stalls, five in all, and three of them evicted an instance. Samples of `/proc/PID/task/*/stack` showed the cause: the loops waited for `mmap_lock` in `mmap`,
`madvise`, `mprotect` and page faults, for up to 2.5 s at a time. The first use of one huge page cost about 30 ms of CPU time on this virtual machine. `MADV_POPULATE_WRITE` holds the lock
meanwhile, and also while its thread then waits for a core. A writer loop of site a, which was not confined, stalled in the same calls.

| Change | Result |
|---|---|
| Prefault with an atomic addition of 0, which locks only the mapping | Kept, but not enough: waits still reached 3.6 s, in a run with more load. Some were now in `__vma_start_write`, probably for merges of adjacent mappings, which now have margins. Any starved thread can hold the lock |
| Join the prefaulting thread and free the memory outside the loop, 2 MiB at a time | Kept; from reading the code, not measured |
| Count an uninterruptible wait only after 5 s | Chosen. That same run had no stall. The price is that a loop which hangs in the kernel stops commits for 6 s |
| Instead, report any loop that gets no CPU time for 10 s | Dropped: in that run, runnable workers needed 10.5 s for 41 ms of CPU time |
| Count no loop as blocked while another is starved | Added, because the apply loop spent about 0.6 s of that run waiting for a mutex |
| Delay the eviction of the fourth applier in sequence by 5 s | Added, for causes that are not known yet. A lower count would slow the recovery from unrelated stalls that follow each other |

**A test that proved nothing.** A process test that starved the successor with a cache of 512 MiB passed three times on the old build, so it was dropped. The tests instead put a loop into state D with
`CLONE_VFORK`, and script the sequence of stalls in the simulator.

## Overload

The overload test offered 4.5 times the rate of a short closed loop, but the cluster commits about half as much again under overload (1,160 and 1,756/s in one run), so the factor was 3. The test now confines the cluster
to one core, counts the payments that were really offered, and takes the highest rate of any run as the capacity.

## A fault of the fault-injecting disk

`test_storage_restarts_and_recycles_on_full_xfs` failed once because storage ended with "No space left on device". The injector deferred every write until the flush, so a
page write into a hole of the full file system failed the flush, which is fatal. The production disk fails the write, which storage retries. The injector now
passes writes through when less than 64 MiB are free. The test is unchanged.
