# Busy groups leave the applier's instance

## Problem

The applier takes half of `cache_size`, so the writer beside it caches an eighth instead of five eighths. The planner ignored that and left a group where it was, so the initial load
decided by chance. A reviewer, a model, measured 22 µs per payment there against 13, and three of six runs at 60,000/s missed the rate. The headline hid it, because its accounts fit into the eighth.
The case `wide-accounts` has accounts that do not.

## Options

| Option | Verdict |
|---|---|
| Never route to the applier's instance | Rejected. Its own clients would always be forwarded, the fault tests rely on each instance writing its own stream, and four ledgers would lose a writer |
| Move a group when its samples show cache misses | Not built. It is the real cause, but the misses end with the move, so the planner would need a memory of them to keep the group from returning |
| Give that writer more memory | Not built. The instance would exceed `cache_size`, or the applier, which serves all cold pages, would get less |
| **Count a busy group 1.7 times there** | Chosen. 1.7 is the measured ratio. One busy group leaves; of four equal ones, one stays, because 1.7 is less than the 2 of sharing an instance |
| Keep batches without a route off that instance | Not needed. They get it only if all others have routes, and the first plan moves them if they are busy |

*Busy* is an absolute rate, because a share says nothing in a test or on an idle cluster: 100,000 used pages per second to leave, and less than 50,000 to return. It is measured on the samples since the last fit.
The window of 5 s would dilute the start of a load.

**A wrong first version** let the largest group choose first, as before. With four equal ledgers, the one on the applier's instance then displaced another, which displaced the next, and the last
stayed beside a second ledger. That plan won by noise in 2 of 8 seeds within 30 s. A busy group on the applier's instance now chooses last.

## The stall at the first table rotation

The [measurement](../measurements/where-the-time-goes.md#the-stalls) predates a [fix](../bugs/wrong-early-routes-stay.md) that lowered the share of wrong routes that the planner corrects from 25% to 3% of the accesses.
Any share is too much: a payment that follows a rare account to another instance takes a hot page with it. A plan that moves no run costs nothing, so it now needs only four corrected accesses, and must still halve the wrong ones.
In two runs after a parallel load of 10,000,000 accounts, the 14 and 18 ranges became 5, with the first plan under payments and 0.2 s after it. The machine was too busy to show a stall, or its absence, in the latencies.

## Results

Busy machine, storage in memory. With 5,000,000 accounts loaded through the applier's instance and 30,000/s offered, the payments move to a.2, whose writer needs 11.0 µs; after a load through a.1 it is 10.3 µs.
The reviewer's figures for the same script before the change were 22 and 13 µs.

`test_02_failover_with_unassisted_late_link_loses_nothing` failed 4 of 5 runs with three clusters on four cores at a load average of 200. Their histories show every private writer on its own instance, and latencies of 110 to 220 ms
before the link was delayed, against a limit of 150 ms. With one cluster at a time it passed 30 of 30 runs.

## Limits

Groups with row locks run on the coordinator, which is the lowest instance. The applier is the first instance that joins storage, so a start or a restart of storage can give both roles to one instance.
The coordinator could be the lowest instance that is not the applier. That was built [only later](../bugs/coordinator-beside-the-applier.md): it moves the lock table in every fault test that restarts an instance, so they would all have to be repeated.
