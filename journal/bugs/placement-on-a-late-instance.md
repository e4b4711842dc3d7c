# Placement ignored a late standby link

**Found by** a tester, a model, who saw it once.

**Symptom.** Without assisted shipping, rows of a.1 ran on the instance with a late link, so each of their commits waited for that link.

**Cause.** Neither the planner nor the dispatcher knew of links.

**Fix.** Instances exchange their shortest round trip of the last 250 ms. No program is forwarded to a late one, and a plan that takes shared rows from it needs no further gain.

**Tests.** `InstanceWithALateLinkRunsNoProgramsOfOtherInstances` fails without it; `SharedAccountsLeaveALateInstanceOnce` checks the plan.

**Cost.** 8 bytes per `PeerState`. The pages move once more.

**Wrong guess:** that the change of assistant which once failed `test_01_late_link_is_routed_around` was a bug. An assistant whose thread waits for 8 ms is replaced on purpose: with a margin of 100 ms
between relays, `ReplacesAPausedAssistant` failed. So the process test now accepts any assistant, and `AssistantKeepsItsRoleWhileTheLinkIsLate` checks in simulated time that it stays.

**Not covered.** Row reservations exist only on the coordinator. With `assisted_shipping` off, its late link still delays those transactions.
