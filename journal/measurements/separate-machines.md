# Faults on separate machines

## Setup

Sites a and b (4 instances each), site c (1 instance) and the clients each had an 8-core virtual machine. The round trip was about
3 ms, and 30 ms to site c. The network was tunnelled and the machines' speeds vary, so the times are indicative. Power loss killed
a machine's processes and dropped its unsynchronized file writes; completed direct writes stayed, and no block was torn.

The deployment used the documented configuration file and commands, with TLS, `cache_size = "2GiB"` and `redo_retention = "3GiB"`
(1 GiB in runs 1 to 3). The binary ran as root under a restart loop; the package and the systemd units were not used.
`scripts/check-history` recorded each run, with `redoguard bench` on 1,000,000 accounts, and `redoguard verify` ended it.

## Runs before the speed work

| Run | Commit | Faults | Payments/s | Bench payments | Checker commits | Checker reads | Result |
|---|---|---|---|---|---|---|---|
| 1 | `17bc5b0` | Power loss on c, b, a and all three | 2,000 | 206,537 | 10,221 | 6,642 | No violation |
| 2 | `17bc5b0` | 7 partitions (a from b, each site isolated, 3 one-way) and a paused primary | 2,000 | 378,862 | 18,380 | 11,736 | No violation |
| 3 | `17bc5b0` | Destroyed primary | 2,000 | | | | **Not judged**: findings 2 and 3 |
| 4 | `bbbd096` | Destroyed primary, seed, switchover | 2,000 | 170,772 | 7,531 | 4,608 | No violation |
| 5 | `bbbd096` | 37 random faults in 290 s | 1,000 | 330,008 | 30,744 | 16,884 | No violation |
| 6 | `bbbd096` | c isolated, power loss on a and b, forced promotion of c, rejoin of both | 1,000 | 43,796 | 2,402 | 1,774 | Only the reported tail is lost |
| 7 | `80af109` | Power loss on c, b, a and all three; a cut from b; a isolated | 2,000 | 218,665 | 8,969 | 4,949 | No violation |
| 8 | `80af109` | Destroyed primary, seed, switchover | 2,000 | 276,314 | 13,037 | 7,352 | No violation |

The full hashes are in [simulation-runs.md](simulation-runs.md). Run 5 had 10 power losses of one site and 2 of all sites,
7 partitions, 5 pauses, 9 periods of 10% packet loss and reordering, and 4 periods with a disk limited to 20 operations per second.
`verify` found identical pages on all three sites after every run. Run 6 lost 2,019 acknowledged bench payments; checked without
`--loss`, its history fails, as it should.

### Times

Each is the gap between two acknowledged bench payments.

| Event | Count | Gap |
|---|---|---|
| Automatic failover after power loss on the primary | 3 | 1.50 to 1.60 s |
| After a destroyed primary | 2 | 1.41 and 1.52 s |
| After a partition of the primary | 7 | 1.30 to 1.76 s |
| After a pause of the primary | 3 | 1.26 to 1.47 s |
| Switchover under load | 15 | Up to 0.56 s, and once 1.14 s |
| Power loss on all sites, after the processes were started again | 4 | 2.5 to 3.2 s |

All 15 automatic failovers met the 2 s target. None met 1 s, which is the target for a dead storage process; that fault was not
injected here. Five switchovers missed the 500 ms target; site c, 30 ms away, was the synchronous standby before four of them.
Under load, a seed copied 880 MiB and caught up in 9 s in run 4, but took 73 s for 1,488 MiB in run 8; the cause was not investigated.

### Findings

1. **The failback runbook failed under load**, in 4 of 5 attempts of runs 1 and 2. `rejoin` printed "has caught up", and `switchover`
   then refused a target that was 1.2 to 3.7 s behind. Since `7e99431` and `106a955` the commands wait; runs 7 and 8 needed no retry.
2. **A seed failed** in run 3, after copying all 2,624 MiB in 47 s, because the primary had recycled the redo that it needed. The
   probable cause is the retention of 1 GiB, which must cover the seed and the preceding checkpoint interval. Without load it succeeded.
3. **`set-protection --sync-standby a` accepted the empty site** after that failed seed and exited with status 0. The healthy primary
   refused commits and reads for 3 minutes, until site a was seeded, and the recorder timed out without saving its history.
   Since `106a955` the command refuses, as run 8 confirmed.
4. **`status` understates the lag when its machine's clock is behind.** It printed `0.001 ms` even for site c. The dependence on
   clocks is documented. At `17bc5b0` it also printed `10. ms`, and `(the last -)` right after `init`.

## Runs after the speed work

These repeat power loss most, because the durable redo writes, the partial double writes, the handoff log and the deferred changes
were new. Small caches and short checkpoint intervals keep page writes in flight. Runs 9 to 11 are from commit `5ce9afb`, runs 12
and 13 from `7948c74`. A loop ran the `rejoin`, `seed` and `switchover` that `status` called for, so faults also hit those commands.

| Run | Cache, checkpoint | Faults | Offered/s | Bench payments | Checker commits | Checker reads | Result |
|---|---|---|---|---|---|---|---|
| 9 | 256 MiB, 3 s | 6 power losses, 19 kills | 3,000 | 1,584,217 | 39,499 | 16,821 | No violation |
| 10 | 2 GiB, 30 s | 4 partitions (a isolated, a from b, 2 one-way), a paused primary, 3 kills of its storage, a destroyed primary with seed | 2,000 | 431,716 | 17,384 | 8,949 | No violation |
| 11 | 128 MiB, 2 s | 10 power losses, 20 kills | 2,000 | 189,740 | 7,297 | 4,397 | No violation |
| 12 | 128 MiB, 5 s | 4 power losses, 14 kills; the last loss took a and b while c was isolated, and c was promoted by force | 2,000 | 140,483 | 2,722 | 2,067 | Only the reported tail is lost |
| 13 | 64 MiB, 30 s | 6 power losses, 21 kills; site b had 1% packet loss and a disk of 60 MiB/s | 1,000 | 76,589 | 5,724 | 3,421 | No violation |

Of the 26 power losses, 19 hit one site, 3 hit a and b, and 4 hit all three, one machine after the other in quick succession. Some hit a
site that was still recovering from the previous one. The 74 kills hit the applier, the receiver or another instance, most of them within
6 s of a restart; 42 of 132 apply sessions started from the handoff log. The destroyed primary was killed and its data deleted; the
machine was not replaced. `verify` found identical pages on all three sites after every run.

Run 12 lost 9,179 confirmed bench payments, and its history fails without `--loss`. The exports of a and of b each hold all of them.
The export of a also holds 50 payments that exist on c, where their clients had sent them again.

### Times

| Event | Count | Gap |
|---|---|---|
| Automatic failover after the primary's storage process is killed | 3 | 0.37 to 0.40 s |
| After power loss on the primary | 7 | 1.33 to 1.55 s |
| After a destroyed primary | 1 | 1.55 s |
| After a partition of the primary | 2 | 1.36 and 1.51 s |
| After a pause of the primary | 1 | 1.70 s |
| Switchover under load | 23 | 0.20 to 0.49 s |
| Switchover during which the target's applier was killed | 2 | 0.71 and 1.13 s |
| Switchover during a one-way partition of 3 s | 1 | 3.29 s |

All 14 automatic failovers met their targets. A seed under load took 24 s.

### Findings

Neither affects a promise. [control-plane.md](../decisions/control-plane.md) follows them up.

1. **`status` can call a healthy standby `deposed`** for a moment, between its fencing and its adoption of a new epoch. The loop
   then ran `rejoin`, which succeeded within 0.6 s.
2. **A rejoin took 1.5 to 17 s with a checkpoint interval of 30 s**, and at most 3.2 s with 2 to 5 s, when it copied no pages. In the
   slowest, 13 s passed before the site followed the new epoch. The probable cause is the export's read of redo through the command,
   which ran on the clients' machine.

## Runs of version 0.2.0

Commit `ffe08c1`, on three 8-core machines with one site each. The clients ran on the machine of site c, which therefore lost no
power. No delay was added between the machines. The cache had 256 MiB and the checkpoint interval was 5 s. The loop of `rejoin` and
`switchover` ran again, and so did the large transactions and readers that [audit.md](audit.md#histories-of-version-020) describes.

| Run | Faults | Offered/s, message size | Bench payments | Checker commits; reads | Large commits; reads | Result |
|---|---|---|---|---|---|---|
| 14 | Power loss on a (twice), on b, and on both; a isolated, a cut from b, a one-way partition; a paused primary; 6 kills | 6,000, 1,000 characters | 1,050,752 | 16,304; 10,938 | 932; 5,589 | No violation |
| 15 | Power loss on a, on b, and twice on both; 9 kills. Then c was killed, a and b lost power, and c was started and promoted by force | 2,000, 4,000 characters | 376,950 | 13,342; 8,474 | 561; 3,210 | Only the reported tail is lost |

Including the outages, the runs achieved 5,728/s for 177 s and 1,920/s for 193 s. The kills hit the applier, the receiver or another
instance during the recovery from a power loss. `verify` found identical pages on all three sites after both runs.

Run 15 lost 7,398 confirmed bench payments, and its history fails without `--loss`. The export of b holds exactly those. The export of a
holds them and 76 that exist on c, where their clients had sent them again. The large transactions ended before that loss.

Not run: power loss on c, a destroyed machine, a seed, packet loss and slow disks.

### Times

| Event | Count | Gap |
|---|---|---|
| Automatic failover after power loss on the primary | 3 | 1.17 to 1.23 s |
| After the isolation of the primary | 1 | 1.19 s |
| After a pause of the primary | 1 | 1.14 s |
| After a one-way partition in which the primary sends but receives nothing | 1 | **2.36 s** |
| Switchover under load | 6 | 0.21 to 0.28 s |
| Power loss on b, which was started again about 2 s later | 2 | 2.6 and 2.8 s |
| Power loss on a and b, likewise | 3 | 5.8 to 6.2 s |

A rejoin after an automatic failover took 2.9 to 4.3 s.

### Finding

**The one-way partition missed the takeover target of 2 s.** Site b saw the leases as ended only 2.3 s after the last commit, and then
took over in 50 ms. The probable cause is that a's lease renewals still reached etcd's leader until a's own member gave up that leader,
0.9 s into the partition. The lease period then ran from the last of them. It was one run, and no promise is affected.
[takeover-delays.md](takeover-delays.md) has the reproduction and the fix.

## Runs of version 0.3.0

Commit `739164c`, run by a model that had not written it, on three machines of 2 cores with one site each: 2 + 2 + 1 instances, maximum protection and no added delay.
`scripts/check-history` recorded `bench --rate 500` on 100,000 accounts. **No check failed** for 73,906 checked payments, 8,018 further commits and 7,287 reads, and `verify`
found identical pages on all sites after both runs. `rejoin a` succeeded twice under load.

| Fault, once each | Gap in commits |
|---|---|
| Power loss on b, restarted after 2 s | 2.92 s |
| Power loss on b and 0.6 s later on a; both restarted after 3.6 s | 7.87 s |
| Power loss on a, with a failover | 1.40 s |
| The primary sends but receives nothing, with a failover | 1.45 s |

After the double loss, the new epoch began 2.1 s after storage was up, probably waiting for etcd; a.1 logged its attempt every 100 ms. The logs have 114 route changes.
Not exercised: power loss on c, a forced promotion, large transactions and higher rates. This power loss tears no block and loses no direct write.

## Runs of the second commit path

Sites a and b ran on separate virtual machines of 8 cores, one for each instance or storage service. Site c had one machine and the clients two. The runs used TLS,
default settings and bench's default workload. The round trip was 2 to 7 ms, and 30 ms to c. Traffic passed through tunnels that use the machines' cores: with plain TCP a machine sent
260 to 390 MB/s, and one link carried only about 60 MB/s. Speeds varied between runs. Each figure is one run of 5 s after 2 to 6 s of warm-up, and bench verified every run in the first table.

| Instances | Offered/s | Committed/s | p50 / p99, ms | Limit or note |
|---|---|---|---|---|
| 1 | Closed loop | 23,876 | 83 / 128 | Its machine sends 282 MB/s: three copies of each payment |
| 2 | Closed loop | 25,253 | 157 / 187 | Not identified |
| 4 | Closed loop | 58,184; 39,849 | 95 / 211; 197 / 260 | Probably the executor's network, at 247 MB/s; not identified in the slower run |
| 4 | 110,000 | 59,505 | 593 / 718 | No refusal or unknown outcome; the client dropped payments that had waited 500 ms |
| 4 | 10,000 | 9,997 | 28 / 112 | |
| 4 | 30,000 | 29,926 | 43 / 78 | |
| 4 | 40,000 | 30,994 | 2,069 / 2,364 | Rate missed; the placement had changed just before the run |
| 4, four ledgers | Closed loop | 37,296 | 146 / 362 | Each instance executed 23 to 30% of the commits |
| 1; 4 | One client, 3 s | 93; 45 | 10 / 18; 22 / 35 | 4 serial round trips; 4.5 if another instance executes |

Site c fell up to 5 s behind in the saturated runs. Eight instances were not measured.

Each fault was injected once, at 38,000/s offered by one client machine, under `scripts/check-history`. No acknowledged payment was lost, and `verify` found identical pages and
intact values on the sites that it compared. Times include the outage itself.

| Fault | Gap in commits |
|---|---|
| The executing instance is cut off from site b | Under 0.2 s |
| Two instances of the primary are cut off from each other | 0.7 s |
| Power loss on the executing instance | 0.7 s, and 0.2 s more just afterwards |
| Power loss on the primary's storage, with a failover | 1.5 s |
| Power loss on site a, with a failover | 2.6 s |
| Site a is cut off, with a failover | 4.2 s |
| Power loss on site b, started again after 2 s | 3.4 s |
| Power loss on all sites, started again after 2 s | 7.6 s |

Two of the three failovers missed the 2 s target, and no backlog was gone within 2 s.

The three histories hold 880,111, 681,358 and 1,175,673 bench payments. `verify` compared b and c after the power losses, and all sites after the partitions.
The history of the partitions failed one check, because bench's own verification timed out (finding 3); its balances were therefore not checked by bench.
The rows for 10,000/s, 30,000/s and one client precede fixes 1 and 2.

The serial round trips, counted in the code, are: client to origin, values to storage, half a trip to the executor, its record to storage, and that record to site b.

### Findings

1. **Programs stayed on their origins after the first plan.** 8,000 connections started on a table without routes. The plan came after 0.45 s, but the waiting programs then took the
   hot pages from the executor one by one, at 7,100 transfers/s. The full rate came after 6 s, and 2,939 attempts timed out. Such programs now return to their origins when the
   routes change: the full rate came after 0.5 to 1 s, without a timeout.
2. **Relocations moved the payments table.** They all start on the applier's instance, so in a pause the planner routed their table there. The next load had to move the account pages:
   at 60,000/s offered it began at 6,000/s and reached 38,000/s after 5 s. Relocations are no longer sampled. This fix was not measured by itself, and the run at 40,000/s shows that other
   light traffic still changes the routes of an idle table.
3. **A query of bench never returned.** The first guess, a lost wake-up in the server, was wrong. The server sent TLS records of 16 KiB, libpq left the end of the last one in
   OpenSSL's buffer, and the client polled an empty socket. It happened for 37 of 199 queries on wide rows, and for none with records of 8 KiB.
4. **After a promotion, the first commit came 1.1 to 2.7 s after the new primary had opened.** The first guess was that the backlog competes for pages until the first plan. Running it on one instance gave a
   gap of 2.7 s instead of 4.2 s, in one run each, which proves little. The more probable cause is that site c must catch up before it can protect commits: in the slowest run it
   received 0, 15 and 57 MB in the three seconds around the promotion. This is open.
5. **The rate recovers slowly after a failover or a change of membership.** The writers lose their caches, and the executor loaded pages from the applier at 40 MB/s. The client
   also had to open connections again.
6. **A healthy cluster changes shipping routes**, up to three times a minute on one instance, and usually returns after 2 s. Probes took up to 43 ms under load, against a margin of 8 ms.
   No client saw an error from it. A margin that grows with the measured jitter was not tried.
7. **The old primary needed `rejoin`** after every failover, because it held unacknowledged transactions.
8. **One slow link limits the whole cluster if it is the executor's link to storage.** With that link at 55 to 63 MB/s, four instances committed 43,270/s and one committed 16,421/s. The later
   runs in the table put the first instance on another machine.

## Runs with early shipping

[performance-0.5.0.md](performance-0.5.0.md#separate-machines) has the setup and the final figures. All builds also logged their queues and windows every 100 ms, which found
the causes below. Each comparison is one run before and one after, on machines whose speed varies, and most runs added several changes at once. They are evidence for the causes, not measured gains.

### Takeover

The first run, with site a cut off at 38,000/s, had a gap of 3.24 s. Site b had its leases after 1.2 s, but site c lacked 11 MiB of the executor's stream and received only 5 MB/s for 1.2 s.

| Cause | Change | Evidence |
|---|---|---|
| That rate is one segment of 60,000 bytes per round trip and connection, so the receive buffer had probably not grown | Connections start with a buffer of 2 MiB | With the next change: 4 MiB in 0.25 s, and a gap of 1.75 s |
| The data connections were opened at the first chunk | They are opened with the control connection | Four round trips fewer |
| The control connection's handshake | The standby keeps spare connections | The first acknowledgement came after 130 ms instead of at most 210 |
| The send window took TCP's slow start for a queue | It doubles until the round trip has doubled | Not measured by itself |
| bench took each instance's new role for another promotion, and closed the connections that waited on the others | One promotion per second | Before, one instance served most clients for 10 s, at 25,000 to 30,000/s |

Those first runs still overlapped the promotion with the clock margin of the old leases. That was then reverted, which costs about 170 ms. In the final build, the new primary opens about 1.3 s after the
fault. The rest is c's adoption of the epoch, its catch-up and barrier, the writer's first page loads and one round trip to c. A gap of 1.2 s is impossible while the old leases alone last 1.18 s.
At 70% of the peak, the backlog of a gap of 1.2 s would need 2.8 s, so that target contradicts the one of 2 s for the backlog.

Running transactions before the barrier would overlap the page loads with the catch-up. It was not built, because it turns refusals into unknown outcomes when the standby then fails.

### Rate

| Build, four instances | Payments/s | Into storage's machine, per payment | Note |
|---|---|---|---|
| Before | 54,858 | 4.6 KB | The executor sent 265 MB/s |
| Records of frames up to 64 KiB compressed | 52,218 | 4.7 KB | A saturated executor's frames are larger, so they stayed uncompressed |
| Also page writes, the handoff log and page loads compressed | 43,469 | 3.8 KB | Other machines. The executor was also the applier, and 4 to 6 MiB waited for its link to b |
| Also frames up to 512 KiB compressed, and the executor's own values limited | 60,262 | 3.5 KB | The final build gave 51,886 to 53,165 half an hour later; the difference is not explained |

An earlier series of the final build had three runs, whose output was lost except for the last one's time series, of about 59,000/s.

- **Two instances were hardly faster than one** probably because all commits waited behind the executor's own values. Every instance then committed as much as the executor's link allowed. Now they reach 38,000/s against 26,000/s.
- **One slow machine decides.** With an executor whose plain TCP links to b and c carried 20 to 30 MB/s, two instances committed 10,885/s. That was before its values were limited. Placement does not consider links.
- **Compressing the lists of changes for snapshot readers was removed again.** It ran once per subscriber, and the applier's coordinator reached 54% of a core at 60,000/s.
- **Half of the programs often waited for the protection of their values,** because jitter exceeded the 5 ms after which a stream counted as late. The margin now grows with the latency. Saturated origins are still late at times.
- **An idle table's placement still changes,** and the next load then starts slowly: with eight instances it took 4 s to reach the full rate.

### Routes and evictions

With the fixed margin of 8 ms, the instance on the slow machine changed its route 12 times in under a minute, and twice in another run. With a margin of four times the longest
recent stall, none changed in about six minutes of load, table creation and verification, but the slow machine was no longer a primary instance. Ten minutes in one piece were not run.

The membership lease of 200 ms caused no false eviction. The one eviction without an injected fault followed a stall of almost 3 s between one instance and storage, while that instance still reached site b in 1 ms.

### Not done

A seed beside commits, the commit p99 during a catch-up, a switchover, a paused site, and three runs of each fault. `verify` was started once and had not finished after 40 s, so pages were not compared.
