# An outdated primary on a new etcd cluster deposes its successor

**Found by** a model, while it reran the script of [a related regression](sequence-repeats-after-destroyed-successor.md). The script failed once more after that fix, and then passed twice, as did 571d3b9d.

**Trigger.** Site a is paused, and b takes over and commits with c. Both lose power, and etcd is founded anew although the runbook requires running sites. Site a resumes, fills the store with its record, gets a lease, and serves outdated reads.

**Cause, by reading.** In the failing run a was paused 0.7 s after its opening, probably before it had stored `opened_time`; its log was not kept. Any such write makes its record a fork of the successor's instead of an ancestor.
A serving primary supersedes every fork whose primary is not serving, so b and c were `deposed`. Their disks kept the commits.

**Not attempted.** Two candidates: a primary whose branch has no epoch or term of its own does not supersede a lossless later epoch; and a site fills an empty store only once it has reached every other site, or after a statement of the operator.
The second would also end the outdated reads.

**Test.** `OutdatedPrimaryDoesNotSupersedeItsLosslessSuccessor` is expected to fail.
