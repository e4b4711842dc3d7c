# On a starved core, a coordinator is evicted for not reaching etcd

**Found by** a model that tried to restore the [former assertion](programs-stay-on-their-former-executor.md) of `test_overload_causes_no_eviction_or_failover`. It ran that test's two loads 9 times, with 16 busy loops on the cluster's core, on a machine with a load average of about 200.

| Result | Runs |
|---|---|
| The closed loop committed nothing in its measured 2 s, which the former assertion requires. So it was not restored | 2 |
| The overload committed nothing in its measured 4 s | 2 |
| An eviction, always because the instance `coordinates the site, but cannot reach etcd` | 2 |

With the busy loops already running, `dev up` did not end within 120 s in 3 of 3 runs. The write leases kept expiring in the one whose logs were read.

**Cause of the evictions**, by reading. A starved etcd answers some instances in time and others not, which looks like a failed link of the coordinator. In one run, instances 1, 2 and 3 were evicted within 120 ms:
`HealthArbiter` did not restart `coordinator_detector_` after an eviction, so the next coordinator got no time of its own.

**Fixed: the series.** The detector now restarts, which costs 2 s for each further coordinator that has really lost etcd. `SuccessorOfAnEvictedCoordinatorGetsItsOwnTimeout` failed before.
On real processes with two instances cut off from etcd, the evictions were 58 ms apart before, and 2.0 s apart after.

**Open.** The first eviction, and the pause of the commits. `CommitsContinueWhileTheStoreIsStarvedToo` is expected to fail: every process and the store run for 20 ms in each 600 ms, and the write leases keep expiring. It does not show an eviction.
