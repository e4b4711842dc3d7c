# A coordinator that could not reach etcd blocked every role change

**Found by** the history tester, a model.

**Symptom.** With only b.1 cut off from etcd, b did not take over, and `failover` claimed that etcd had no majority. With a.1 cut off, maximum availability did not degrade.

**Cause.** The lowest member coordinates, whatever it reaches.

**Fix.** Each instance reports how long etcd has not answered it. Storage evicts a coordinator after 3 s of that and 2 s more in which another member has answers, and does not admit it meanwhile.
The second period keeps the end of an outage, which the instances see at different times, from evicting anybody.

**Rejected.** Moving only the role would keep that instance's standby reads, but needs a second definition of the coordinator in every site and command.

**Test.** `StandbyTakesOverAlthoughItsFirstInstanceCannotReachTheStore` fails without it.

**Cost.** The sessions of that instance end. The membership request has one more field.

**A regression.** The first version kept that instance out even when the only member had stalled, so commits stopped. The takeover tester, a model, found it. A stalled instance no longer counts
as a possible coordinator; `InstanceWithoutTheStoreReplacesAStalledReceiver` shows it.
