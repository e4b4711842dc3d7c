# Limits and leads of roles, fencing and the commit path

A model judged these by reading, unless a test is named.

## Documented limits

| Limit | Verdict |
|---|---|
| A stalled last instance is replaced after 6 s; a stalled thread answers no commit (L9, L35) | [Fixed](5.16-stalled-log-and-takeover.md) |
| Without a third site the new primary refuses commits (L10); a cut between a and b causes no failover (L12) | Maximum protection requires the refusal. It is an error after 1.5 s, and loses nothing |
| A restarted site stays closed (L11); a false `--members-off` (L30) | [No fix is possible](5.18-limits-of-restarts.md) |
| The primary stops without an etcd majority (L13) | It cannot tell that from its own isolation, in which the majority has promoted another site |
| The weaker modes lose acknowledged commits (L16) | They are defined by acknowledging with one copy |
| A commit that no disk holds is lost unnoticed (L17) | If every disk returns to one earlier moment, the cluster is bit for bit the one that lost power at that moment |
| Two old disks, or a restart without the standby, need `--accept-data-loss` (L18) | A restarted site cannot tell its disk from an old copy, and the missing site may hold the difference. With two old disks, c may lack commits that only they held. The flag itself drops nothing that the target protected |
| A commit can get 08007 (L21) | When a record was sent and no acknowledgement came, the standby may hold it and be promoted, or may lack it. Either definite answer is false in one of those runs |
| A failover keeps a dependency-closed set (L23) | No client saw a dropped record, so each is an abort. A prefix would [drop protected commits](inexact-loss-report.md) |
| SCN ranges of two promotions without etcd (L24); a reported loss that was none (L31) | [No fix is possible](5.17-limits-of-loss-reports.md). The reported time errs only towards a larger loss |
| Fencing covers only transactions sent after the new primary's first acknowledgement (L26) | A reply can be delayed between the lease check and the client for any time. Its commit was protected before the promotion, and so is kept |
| A false `--sites-off` (L27); a promotion without etcd can fork (L28) | A site that is off and one that is cut off look the same. Only refusing every promotion without a majority avoids both, and then a lost city cannot be recovered. Two branches of physical redo cannot be merged, so one is exported |
| A wrong monotonic clock allows stale reads (L29) | Not changed, and not impossible: a round trip to an etcd majority for each read would need no clock. That replaces the lease design, and the fault is outside the stated assumptions |
| `/primary` stays 200 without a standby (L41) | It is promised that way, because reads continue. `cluster_accepts_commits` reports the refusal |

## Leads

| Lead | Result |
|---|---|
| A very large frame cancels a returning standby's takeover repeatedly | Confirmed for a source that is silent for 1 s while it reads the frame. The timeouts of the copy now grow by 1 s per missing 16 MiB; `ReturningStandbyWaitsForTheSlowReadOfALargeFrame`. A source that hangs is noticed that much later |
| `StandbyTakesOverWhenAnInstanceDiesWithTheStorage` fails in a few seeds | 4 of 800 seeds missed its 1.3 s, and the times of the standby's polls show two causes. In one, the instance died before it announced its renewal, and only the next periodic poll saw it; the standby now polls every 100 ms instead of 200. In three, no poll was answered for 340 to 450 ms around the kill, because one that the store had lost before the script began was waiting for its timeout. The test now lets that time pass first, and 500 seeds pass |
| After a takeover the open primary commits nothing for up to 2.7 s (5.13) | Site c must catch up first. 0.5.0 [removed the measured causes](../measurements/separate-machines.md#takeover), for a whole gap of 1.75 s. The rest is c's backlog divided by the link's rate, and maximum protection allows no commit before it. Not measured again, for lack of separate machines |
| `status` names no command for a primary with an old disk that no standby can replace unaided | Confirmed; the history tester, a model, left the lead. It now names the forced promotion of the newest site, as for an empty disk; `NamesTheSuccessorOfAPrimaryWithAnOldDisk` |
| The bulk connection has no keepalive | Every socket has TCP keepalives and a user timeout of 30 s, and its close makes the instance leave and join again. Only a proxy that acknowledges and discards the bytes of that one connection would go unnoticed. Unchanged |
| Detached records, apply lag, a starved coordinator, a seed from a closed primary, one site, 700 epochs | Settled in [1.12](1.12-loss-verdict.md), [3.16](3.16-unusable-switchover-target.md), [3.17](3.17-restarting-switchover.md), [the seed leads](seed-leads.md), [1.11](1.11-restart-without-a-standby.md) and [the long history](lead-long-history.md) |
| A voluntary leave; page fetches and the deadline | Settled in [2.5](2.5-stale-read-on-evicted-instance.md) and [4.4](4.4-timeouts-behind-large-transactions.md) |
