# A partition evicted the instances that reached the standby

**Found by** a takeover tester, a model. A model that read the arbiter added the two other cases.

**Symptom.** A partition cut the applier off from its peer and from the standbys. Storage evicted the peer, which kept its write lease, so there was no commit and no failover.
The same happened when the larger part of the site lost the standbys, and when the remaining member lost them after the eviction.

**Cause.** Storage did not know which instances reach the synchronous standby, and never revised an eviction.

**Fix.** Every instance, member or not, probes the ingests of the other sites and reports those that answer. Storage never evicts the last member that reaches etcd and the required standby.
If no member does, and a waiting instance has for 2.5 s, it evicts the members that keep that instance out.

**Rejected.** The silence of the shipper needs no probe, but an evicted instance has no shipper. Ranking the standby link above the count of links would evict an instance whose peers ship for it.

**Tests.** Three cases of `PartitionedPrimaryTest` and `test_applier_without_a_standby_link_is_evicted_instead_of_its_peer` fail without it. `EndOfAStandbyOutageReplacesNoMember` checks the delay.

**Cost.** One connection and 10 empty requests per second from each instance to each other site. Links that fail in sequence stop commits for 3 to 5 s.

**Defeated.** The next takeover tester, a model, found three more partitions. The first and the last test were seen to fail before their fixes.

| Partition | Fix | Test |
|---|---|---|
| Redo already goes through the standby's receiver, so no ingest answers | While an ingest is silent, the instances of its site are probed too | `OnlyInstanceWithARouteThroughTheReceiverStaysAMember` |
| Maximum availability degrades before the replacement, and stays degraded | The standby counts while degraded too. That can evict the larger part of a site that commits | `EvictedInstanceWithAStandbyLinkEndsADegradation` |
| The larger part loses etcd, which is certain only after 1.6 s | The eviction of the only member with recent answers waits for that. [A later fix](review-of-link-evictions.md) shortened the wait | `OnlyInstanceWithTheStoreStaysAMember` |

A member that reaches its peers but no standby, with `assisted_shipping` off, was [fixed later](unassisted-member-without-a-standby-link.md).
