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

## An open false alarm: slow memory in a new applier

One demo run, at a load average of 76 and with the default cache, evicted seven appliers in 25 s. Each time an apply worker made no progress for 0.6 to 3.5 s, a few
seconds after its role began, and the successor then did the same. The first stall hit all three sites within 160 ms, which points to the kernel and not to one task.

The likely cause is the first use of huge pages while each applier prefaults 3 GiB. That is unconfirmed, and a later run at a similar load did not repeat it. `LoopMonitor` excuses a
thread that waits for a core, but counts one that waits in a page fault. The candidates are a longer, bounded timeout for that state, and slower prefaulting. Neither is built.

## A fault of the fault-injecting disk

`test_storage_restarts_and_recycles_on_full_xfs` failed once because storage ended with "No space left on device". The injector deferred every write until the flush, so a
page write into a hole of the full file system failed the flush, which is fatal. The production disk fails the write, which storage retries. The injector now
passes writes through when less than 64 MiB are free. The test is unchanged.
