# An instance with a late or cut link served nothing during an etcd outage

**Found by** a tester, a model. The variants with a cut link and with every link late were found by reading the code.

**Symptom.** With its link to the standby 300 ms late, an instance committed through a peer. When etcd then lost its majority, it refused all commits, reads and logins.

**Cause.** A grant lasted 200 ms from its request, and was requested only on the direct link to the standby's storage.

**Fix.** A request takes the routes of redo when the direct one is silent (`GrantRouter`), and a long round trip extends the grant to at most 1 s. Relays alone would not help a site whose links are all late, or that has one instance.

**Safety.** A relay only delays messages, which the protocol already allows; the holder ignores a response that a newer one has overtaken. Three waits rested on the 200 ms of a grant, and now cover an extension: the age that storage reports,
the grant that it assumes at its start, and the statement that it is off. The other waits rest on the membership lease, which is unchanged. Extensions and relays on the standby need cluster version 7, so no 0.7.0 process meets them.

**Tests.** `GrantsAreRelayedWithoutTheStore`, `GrantsAreExtendedWhenEveryLinkIsLate`, `PromotionWaitsForAnExtendedGrant`, `test_instance_with_a_late_link_commits_in_an_etcd_outage` and the random fault `disturb-grants-without-store`.

**Cost.** A promotion with the statement that only the standby is off waits 1.18 s instead of 0.24 s. One that fences a standby waits until 1.18 s after the start of that storage service.
After a round trip above 60 ms, a takeover starts later by 1.2 times that round trip, at most 0.95 s.
