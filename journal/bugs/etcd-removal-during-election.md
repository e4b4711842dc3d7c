# `etcd --remove` failed during an election

**Found by** an intermittent failure of `test_removing_a_site` on a busy machine: "member d is no longer the leader".

**Cause.** The command made one attempt, and the primary moves the etcd leader to its own site at any time.

**Fix.** It repeats the attempt for 5 s. Each attempt decides from the observed membership, so a lost response is harmless too.

**Test.** `test_a_removal_outlasts_an_election`.

**Cost.** A refusal takes 5 s.
