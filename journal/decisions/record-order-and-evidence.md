# Ordering configuration records, and the evidence to open

## Problem

An audit of 0.3.0 removed 20 of 20 acknowledged commits in four ways, while `history` reported no loss:

- Two promotions without etcd took their versions from one generation plus a random number. The returning city won in 6 of 14 attempts.
- An old etcd member formed a majority with an outdated one, and the promotion that followed had the higher version.
- With two old disks, the standby became eligible as soon as *any* site held more than the primary.
- A primary whose instances had just started overrode the record of a promoted site whose storage had restarted.

A city that powered up without reaching the promoted site also opened as a second primary. The runbook only warned of that.

## Options for the order

These were reasoned through; only the last was built.

| Option | Outcome |
|---|---|
| Version from the wall clock | A wrong clock would decide which commits survive |
| A version vector, one counter per site | A site with an old disk reuses its counter, which is the case to detect |
| Epoch identifiers alone | Misses a fork inside an epoch, such as a change of the synchronous standby that the store has lost |
| Each agent picks the serving branch | Agents with different views pick differently, and the result is not stored |
| A lineage of 64 (version, checksum) pairs, and a record that supersedes a fork | Chosen. 768 bytes. Agents follow descent only, and one conditional write ends a fork |

The ordinary loss of a city is a fork too, whenever the promoted site has missed any change. If every fork without a serving site needed the
operator, a restart of that site would. So a branch with a forced promotion wins over one without.

## Options for the evidence

Waiting for all sites at every restart is safe, but would stop payments when the primary's storage restarts while the distant site is down.
A standby whose storage has kept running rules out a promotion without etcd, but only if such a promotion informs every site that is
not declared off. The command therefore carries the record to sites that the target cannot reach.

That standby does not rule out a store that has regressed. To a standby that was cut off, a crashed primary and an old copy of it look
the same. Only an unbroken view of the store tells them apart. The cost: a restart of the whole primary site while the distant site is down
now needs the operator, unless witnesses keep the majority.

A wrong guess: the instances of a site without storage could stand in for it. They know its record, but the simulator (2 of 400 seeds) gave both
other sites old disks, and only the missing disk showed that. They now count only if that disk never adopted the epoch, or if the standby has kept running.

Another: the watermark of a forced promotion bounds its loss. A superseded branch can have lower SCNs (2 of 400 seeds), so the report now starts at the fork.

## SCN ranges

Adding 2^32 to the cut failed twice: after a missed epoch, and after a lost tail of more than 75 minutes at 120,000 commits/s.
A start SCN from the wall clock would order all promotions, but it needs about 2^31 SCNs per second to outrun switchovers. That exceeds
2^53, the limit of JSON tools and Prometheus, at once. Ranges of 2^46 per site stay below it for 31 promotions without etcd. They are disjoint, but two
promotions that know nothing of each other are ordered by site and not by time.

The start SCN is the high part of the record's version. A separate field would have changed the format of the storage control record too.

## The standby after a failover

Choosing a reachable site at the cut was not enough. When the primary's storage restarts while the distant site is down, the takeover
finishes before either is reachable. Delaying the takeover would only cover short restarts. So the choice stays provisional until the standby has passed its barrier.
Under load the old primary then holds unacknowledged redo, and waited for `rejoin`. It now drops that redo by itself when commits depend on it.
