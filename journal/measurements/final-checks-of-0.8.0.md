# The final checks of 0.8.0

Unless a row names another commit, these ran on 084f0258, the last change of the product. All sites shared one 32-core machine, with their data on tmpfs.

| Check | Result |
|---|---|
| Recorded histories at an offered 60,000 payments/s, with TLS and maximum protection | No violation; see below |
| 156 reproduction scripts: all for the bugs of 0.7.0, and some older ones | 154 pass. One shows the [etcd outage in a switchover](../bugs/open-etcd-outage-in-switchover.md). The setup of another is outdated: its link of 300 ms between instances now counts as failed, and a copy with 100 ms passed on an earlier build |
| The other 147 scripts, for earlier releases, on 7980d831 | All pass. Three more failed there at a load average above 200, and are among the 154 |
| 5,000 new simulator seeds on cc4ad901: 3,500 plain, 1,000 with four sites, 500 with buckets | One fails: [too small a lag](../bugs/open-lag-after-a-clock-step-and-an-old-disk.md) |
| `test_previous_release.py` with 5b61de96: the rolling upgrade, its rollback and stored definitions | 11 pass, 6 fail as expected, and 1 needs a development build |
| The unpacked package runs `dev up` and `bench` at 5,000/s | 29,793 payments, all verified |
| The SQL generators with new seeds, on 7980d831 | Six ran for at least 15 minutes, and three for 2 to 5. The only difference: `ALTER c DROP NOT NULL, DROP COLUMN c` on a partitioned table succeeds, where PostgreSQL gives 42703 |
| The main job against 0.7.0 | [12% more at saturation](final-0.8.0-against-0.7.0.md) |

## Faults at the peak rate

A tester, a model that wrote none of the product, wrote the recorder and the checker. The checker found 6 of 6 planted violations.
It checks that no acknowledged payment is lost or doubled, that refused ones are absent, that reads are prefixes of one order, that one site writes, the reported tail, and that the sites end equal.

| History | Scenarios | Committed per second before each | Acknowledged | Lost | Longest gap |
|---|---|---|---|---|---|
| Messages of 4,000 characters: a slow link, orphaned redo, two failovers | 4 | 59,178 to 61,782 | 2,227,850 | 0 | 0.53 s |
| 300 characters: kills of instances, storage and etcd, partitions, a switchover | 11 | Five at 59,880 or more, then 23,866 to 56,380 | 3,508,360 | 0 | 2.87 s, without any standby |
| Four ledgers: pauses, a failover, and the forced promotion of a lagging distant site | 4 | 19,274 to 49,039 | 749,166 | 52,245, all in the reported tail | 0.56 s before that promotion |

The rate fell once the host took 27 to 40% of the CPU time, so only 9 of the 19 scenarios began at the peak.
On 7980d831, the same tester recorded 15 histories with 10.5 million payments and 180 faults without a violation, at a median of only 9,028/s on the shared machine.
