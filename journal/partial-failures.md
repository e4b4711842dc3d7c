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
