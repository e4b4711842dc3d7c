# An agent inferred a fork from the order of two responses

**Found by** the roles tester, a model. Its notes are lost, so both causes come from reading. With counters in the agent, 300 simulator seeds showed the first 17 times, and 6 seeds showed the second.

| Symptom | Cause | Fix |
|---|---|---|
| During a role change, a coordinator discarded its commit point and ended its open snapshots | It tracked its site's epoch from membership views and from status responses, which use different connections. After a pause or a delay, the old epoch could follow the new one, which counted as leaving a fork | Only membership views track the epoch |
| A new instance reported "the history has forked" and advised `--accept-data-loss` | Another site's newer record arrived before the own site's, and was ignored because the database was unknown. It counted as a fork until that site or etcd answered again | The last records of all sites are offered again when the own record arrives |

**Tests.** The three tests in `agent_test.cc` whose names end in `IsNoFork` fail without the fix.

**Not changed.** `status` and the commands select the newest record before they compare, so the order of their responses does not matter.
