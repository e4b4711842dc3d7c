# 5.18: a restart that waits for site c, and a false `--members-off`

**Found by** a model that reviewed which limits had entered the documents after a failing run. No fix is possible for either.

**The restart.** Sites a and b come back from a power loss and cannot reach c. In one run c is down. In another it was promoted with a true `--sites-off a,b`, serves clients, and is cut off. Sites a and b see the same in both,
so opening in the first run makes two primaries in the second. A witness does not help, because that promotion needs none. Only giving up the promotion without a majority would, and a lost city needs it.

Where the runs can be told apart, the primary does open: `RolesTest.CommitsResumeAfterAStorageRestartWhileTheThirdSiteIsDown` covers a standby that has kept running.
`RolesTest.ReturningCityStaysClosedWhileThePromotedSiteIsUnreachable` is the second run.

**The statement.** A member that was restored to an earlier copy has the same disk as one that lost power when that copy was made. If the only other running member missed the later writes too, all
evidence is on the member that is named as off. Refusing the statement would leave etcd without a majority for good in the honest case. So it remains an assumption in `docs/guarantees.md`.
