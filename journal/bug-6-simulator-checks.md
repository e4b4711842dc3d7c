# Simulator checks that had become weaker

A model's review of the history listed them.

| Check | Now |
|---|---|
| Export of dropped commits | Each site that made the commit or served a read after it must export it. Another site's export no longer counts. A site that only stored the commit is not judged. The commit points of `status` were tried as evidence too, but they pass void SCNs and name no epoch |
| Seeded sites | Two of 1,200 seeds with forks and old disks then failed. In both, a seed had erased the site before the promotion that dropped the commit, so that case is excused |
| Restored disks | A restore excuses only commits that the site got between the copy and the restore. It had excused all earlier ones |
| "Accepting commits" | Two pairs of accounts are probed at once, under the original deadline |
| Absent pages | The work for 0.5.0 had already restricted 72000 to a dropped scratch table |
| Forced recovery | An empty replaced standby justifies it only while no site has passed a later barrier |
| Combined lease renewal | `StoreAnomaliesDoNotProlongACombinedRenewal` asserts the upper bound with duplicated requests and stale reads |
| No rewind after lossless promotions | The exception for an old disk is gone, with [its cause](bug-5-untraced-seeds.md) |
