# Four warnings about evictions for failed links

**Found by** a model that read the fixes for [partitions](partition-evicts-the-standby-link.md) and [slow links](slow-link-between-instances.md). Each was then tried in simulated time.
The tests are cases of `PartitionedPrimaryTest`, and those of the confirmed warnings fail without their fixes.

## The wait for the larger part's loss of etcd

**Symptom.** When a partition cut most instances off from the others and from etcd, commits stopped for 1.83 to 1.91 s. If it also closed their connections, they stopped for 4.3 s.

**Cause.** Storage waited 1.6 s before an instance counted as having lost etcd. A member leaves 1 s after a connection closes, so the only one with etcd could leave first. It then waited 2.5 s to replace the others.

**Fix.** While etcd answers another instance, the loss is certain when the write lease expires, after 1 s. That alone left 3.7 s in 2 of 8 seeds with closed connections, so a member that leaves during the wait replaces the others without the delay.

**Tests.** `CommitsResumeInTimeAfterTheLargerPartLosesTheStore` and its variant `...AndItsConnections` pass in 60 seeds. `LargerPartStaysAfterOneLostRequestToTheStore` guards the other side.

**Cost.** If the larger part loses two requests in sequence during a partition, the smaller part stays, until the link is restored.

## The other three

| Warning | Result | Test |
|---|---|---|
| An agent of a standby without storage counts as a route, and causes a useless eviction | Confirmed. Relays now get `ProbeIngest`, which an agent answers only while it reaches its storage. An agent of 0.6.0 refuses it, so it does not count as a relay during a rolling upgrade | `LinkToAStandbyWithoutStorageReplacesNoMember` |
| A standby is reported as unreachable between the failure of the direct link and the first answer of a relay | Confirmed, for one round trip. The relays are now probed 0.3 s earlier, so a connection and its first answer must take longer than that to cause it | `LossOfTheDirectRouteNeverMakesTheStandbyUnreachable` |
| The limit of 0.2 s for a probe evicts instances that lack CPU time | Refuted for agents that stall for up to 0.5 s at a time. The limit counts probes, and a resumed agent answers the newest one in time | `StarvedAgentsReportNoFailedLink` |
