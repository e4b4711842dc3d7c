# An old etcd log entered a new cluster

**Found by** the roles tester, a model. In the "Destroyed city" runbook, the member of `c` started with the old cluster's log, either while its links were cut
or after a power loss of all sites. The members then held different revisions of the same keys, the write lease fenced nothing, and two sites acknowledged inserts of one key.

**Cause.** Every cluster used etcd's default token, so a new cluster at the same addresses had the same cluster and member identifiers. Raft accepted the foreign log,
and the launcher compared it with the new logs by term and index.

**Fix.** The marked members agree on a random token before the first one starts. Launchers report their cluster identifier and never compare positions across clusters.
The monitor process kills a leaderless member once a majority answers with another identifier, and the next start replaces it. etcd 3.5.0 to 3.5.2, which can skip a committed write, are refused.

**Rejected.** A token derived from the epoch: `--bootstrap` runs before storage exists, and the loss of all etcd data starts no epoch. A token on the command line: it would change
the runbooks, and an operator could reuse it. Adopting the lowest token seen: a member could start with a token that the others then give up.

**Failed attempt.** The monitor at first never saw its peers in `redoguard dev`, whose proxy attributed a peer connection only to etcd's own process. It now also searches the process group.
The first version also started as soon as a majority had the token. A member that was started at the same time could miss it and had to join as a learner, which made
`test_removing_a_site` fail once. The majority now waits up to 3 s for the others. It also read the mark only once, so `--bootstrap` for a waiting member had no effect, which `test_destroyed_city` showed.

**Independent test.** A second roles tester, a model, upgraded from 0.4.0, replaced members, cut the power and bootstrapped in random orders, with 3 and 5 members. It found that a launcher exited
on the answer of a waiting 0.4.0 launcher, which is fixed, and suspected that a failed first start used up the mark. The mark now lasts until the member votes (`test_a_failed_first_start_can_be_repeated`).

**Tests.** `tests/deployment/test_etcd_cluster_identity.py`, `BootstrapRulesTest`, and the cluster cases of `StartRulesTest`.

**Cost.** A new cluster starts only when a majority of its members has been started. A member that is started later joins as a learner. Running clusters keep their identifiers and need no migration.
If most members hold an earlier cluster's data and one holds the current cluster's, all wait until the operator bootstraps again.
