# Protection terms, the list of standbys and write grants

## Problem

Release 0.6.0 stopped payments when the synchronous standby was lost, although another site in the city could be healthy, and whenever etcd stalled (4.3 s for a pause of 5 s).
It derived who holds which commits from ten fields of the record, and twenty past bugs came from that derivation. A design review proposed 16 rules, most of them model-checked: a list of terms,
one recovery plan, write leases from the standby's storage, and a fence of one member of each live term. The [control README](../../src/cluster/control/README.md) describes the result.

## What was built, and what each part gains

| Part | Gain by itself |
|---|---|
| Terms and `plan_recovery` | Removes five stored fields and four checks. A takeover during a change of the standby now works for any standby and any number of changes; it worked only for a returning old primary |
| List of standbys | The loss of the standby is a pause instead of an outage |
| etcd's leader on the second listed standby | That pause includes no election |
| Fence of each live term | Nothing by itself. Without it, grants allow two primaries (mutation `kForceWithoutFence`) |
| Grants | Commits ignore etcd |
| Idle keys | The takeover starts after `failover_timeout`, instead of 1.18 s after the last renewal that the standby saw |

## Measurements

**From an overloaded machine (load average 335 to 432 on 32 cores) with memory-backed storage, and not at the target of 60,000 payments/s.** The cluster was `dev up --site-d full --instances 1`.
The benchmark offered 5,000 payments/s on 64 connections, and sent only 2,000 to 3,800 of them. The fault was SIGSTOP of all processes of a site, or of all five etcd members for 5 s. No payment was refused or unknown.

| Fault | Longest commit gap in three runs | Target | Release 0.6.0, from the review |
|---|---|---|---|
| The standby is silent | 258, 300, 232 ms | 0.3 s | Until an operator acts |
| etcd is paused | 150, 102, 63 ms | No effect | 4.3 s |
| The primary is silent | 1,370, 1,267, 1,248 ms | 1.3 s | 1.4 to 1.7 s, with three sites |

There was no run without a fault, so the gaps under an etcd pause may be only the machine's. `failover_timeout = "250ms"` ran only in the simulator, where the standby opens within 0.45 s.

## Wrong guesses

- The comparison of disks first required every site, as the model does. That kept a restarted primary closed after the loss of the previous primary's storage, although that site's instances can confirm that it never adopted the epoch.
  The simulator's scripted tests passed; `test_07_promotion_is_finished_by_another_instance` found it. `list_possible_redo_holders` omits such sites.
- Only the write of the opening time, half a second into an epoch, named the grantor. A process test that cut etcd at once found the primary without grants in two of three runs.
  `init` and `begin_epoch` now name it. The argument is that of every other naming: the process was seen before the write, and grants only while it is open in that term, which no earlier fence permits.
  A restarted primary already kept the grantor of its previous epoch. A standby that was unreachable at the promotion is still named later, and `isolation_timeout` still needs one renewal in the new epoch.
- The plan was to give up the lease in etcd only after asking the log, as a release does. Letting it run out before the first idle renewal needs no such step.

## Where the code differs from the model, and why

The model has no SCNs, seeds or recycling, and accepts the loss of a commit that no disk holds. Each difference below is at least as strict as the model, or as release 0.6.0.

- **Membership for the loss decision is the verification in memory, not the process identifier.** `seed --discard-data` erases a site inside one storage process, so the named process can lack commits that it
  acknowledged. The verification ends with a restart and with an erasure. The process identifier is needed only for grants: a restarted standby could pass the barrier under the last grant of its predecessor, and then grant for ever.
- **A restart of the standby begins no term.** The record names the new grantor by a compare-and-swap, which fails once a promotion is pending. That is all that a new term would prove, and it saves a barrier.
- **The barrier still comes from the writers' clocks.** The model's barrier is the durable vector of the primary's storage. Both cover every earlier commit, and the present one needed no change of the commit path.
- **The drain of early shipping and `check_disk_current` stay.** The model copies the longest tails and never asks which disk is old. But under maximum performance, a standby that is ahead of the restarted primary proves that
  the primary's disk is old, and that commits may be lost. The model's rule would then open the primary without the operator (`OldPrimaryDiskStaysClosedIfCommitsDidNotWaitForTheStandby`). The drain is what makes "ahead" such a proof.
- **The current term stays in `ClusterConfiguration`**, and the record lists only ended terms. Nothing is stored twice, and the control record of storage keeps its format.
- **A later barrier counts like a retirement**, for the loss and, after 237 ms, for the fence. That closes the window of 0.5 s in which the loss of the primary just after that of the standby would need force.
- **Only the current standby is promoted without loss**, and only after it has passed a barrier in the epoch. Otherwise the standby of a primary that is still opening could take over from it.
- **An idle key is renewed as often as a held one.** The health of members, the choice of etcd's leader and the evidence that a record is current all count renewals, and needed no change.
  Keys become idle only with a second listed standby or a short `failover_timeout`. With three sites etcd's leader is on the standby, so its loss would pause reads for an election.
- **A grant is requested every 40 ms instead of 20 ms**, because each one publishes the instance's state to all its loops.
- **The record has no `active_version`.** Rolling upgrades keep the version in storage instead.

## Not built

- **The redo-only site** (`kind = "redo"`, `dev up --site-d redo`). It is a site whose storage runs the ingest, and whose one instance runs the agent and the receiver but no applier.
  It needs: a flag in `SiteTopology`; a receiver that gives unlimited credit and does not ask the applier; a checkpoint that storage advances to what all full standbys have flushed; no `lazy_send_delay` for listed sites;
  refusals in `check_promotable`, `seed`, `verify` and `backup`; and a seed that only resets the streams. In `plan_recovery`, `check_standby_target` must then accept a target that is not the current standby, and name the current
  standby as a source; `plan_term_recovery` and `GrantFence` already handle that. `monitor_primary` must run on the first listed full site.
- **A scripted test of `kFencedStandbyGrants`.** The scripted tests detect the other seven faulty variants. A forced promotion that reaches only the standby's storage does not detect this one,
  in 8 seeds. `WriteGrantorTest` covers that rule.
- **The full rate within 2 s after a takeover**, with 4,000 new logins, was not examined.
- `PromotionDriver::fence_sites` asks sites one after another, with a timeout of 1 s each. That matters only for restarts and forced promotions.

## Two tests that failed after `init` began to name the grantor

- `LeasesOutlastACoordinatorThatCannotReachTheStore` expects a coordinator without etcd to stop. It now has grants, so the test cuts those too. Its assertions are unchanged.
- `CommitsContinueWithoutTheStore` found no commit for 0.76 s in one seed, after etcd had returned. A trace of the slow programs showed the cause: the workload's audit held all accounts for 0.82 s.
  A drained account and the change to idle keys were wrong guesses. The test now stops the background clients, as the test of a standby's replacement does, and keeps its limit of 500 ms.

## Review of the changed tests

By a model that wrote neither the tests nor the changes.

| Change | Verdict |
|---|---|
| `LeasesOutlastACoordinatorThatCannotReachTheStore` | As strict. The grants of all instances are cut, so the second one still depends on its own renewals |
| `LagGrowsBehindAPrimaryWithoutTheWriteLease` | As strict. Redo and reports use another service than grants, so they still arrive. It now also asserts that the primary has no lease |
| `CommitsContinueWithoutTheStore` | It lost the load: no read or audit ran during the outage. `LoadedPrimaryKeepsItsLeasesWithoutTheStore` restores that, and allows no lapse on any instance |
| The production threshold of the cascade in scripts | Right for scripts that withhold redo from a site. But all other scripts lost the cascade too; only random seeds and `CascadeTest` combine it with faults |
| `LaggingAsynchronousStandbyDelaysNoRecovery` | Delaying the cascade was right, and was reverted together with that threshold. The test has both again |

The simulated store cannot replace the missing process test of a slow leader under maximum performance: its latency does not depend on where the leader is.
