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

Neither affects a promise. [control-plane.md](control-plane.md) follows them up.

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
