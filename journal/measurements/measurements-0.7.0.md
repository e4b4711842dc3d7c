# Runs of version 0.7.0

All runs behind [docs/performance.md](../../docs/performance.md), which has the method. [benchmarks/README.md](../../benchmarks/README.md) explains the words of each line.
Each section had a new virtual machine with 32 cores that ran nothing else, on a host with other tenants. RedoGuard's volumes were in memory and PostgreSQL's files on tmpfs, unless a line says otherwise.
`OPTIONS` stands for `--memory-volumes 16GiB --data-directory /dev/shm --cluster-options "--share-cores --set client_tls=true --set tls_on_loopback=true"`.

## Payments: e4db4ac0, release 766994c and PostgreSQL

`old` is 766994c with `src/testing/memory_volume` copied in, under the new client. The lines are in the order of execution, with one cluster for each system and round.
In the first round the host withheld up to 10 cores.

```sh
benchmarks/measure_headline.py results --shared-cluster --bench-options "--max-queue-delay 200ms" --binary old=PATH CASES
benchmarks/run_suite.py results --data-directory /dev/shm postgresql:CASES
```

```
old:zipf@60000x30 53935/s 11.8/250ms lag=54.9/123 dropped=203950 steal=140.8 cpu=9.1/236 11.9KB MISSED PASS
old:zipf@20000x6 19973/s 5.5/26.4ms lag=25.8/54.3 steal=13.9 cpu=13.4/473 13.1KB MISSED PASS
old:zipf@40000x6 39126/s 50.3/191ms lag=42.8/72.8 dropped=138 steal=49.0 cpu=10.1/276 11.6KB MISSED PASS
old:zipf@120000x15 54567/s 247/319ms lag=90.6/156 dropped=1132277 steal=145.6 cpu=8.8/226 12.0KB MISSED PASS
zipf@60000x30 48777/s 154/266ms lag=62.4/161 dropped=388074 steal=233.0 cpu=9.3/233 11.7KB MISSED PASS
zipf@5000x6 5026/s 4.2/6.3ms lag=19.7/48.6 steal=1.0 cpu=40.4/1448 19.2KB MET PASS
zipf@20000x6 19994/s 8.6/24.4ms lag=26.1/91.6 steal=27.2 cpu=13.4/462 12.8KB MISSED PASS
zipf@40000x6 40154/s 11.4/24.0ms lag=29.9/105 steal=30.0 cpu=10.3/282 11.5KB MISSED PASS
zipf@80000x8 78292/s 31.7/238ms lag=45.1/71.8 dropped=86905 steal=24.6 cpu=8.2/185 11.2KB MISSED PASS
zipf@100000x8 71926/s 206/284ms lag=61.9/162 dropped=223076 steal=41.3 cpu=9.3/190 11.5KB MISSED PASS
zipf@120000x15 79450/s 230/277ms lag=69.7/192 dropped=793667 steal=77.7 cpu=8.0/180 11.6KB MISSED PASS
zipf@150000x8 70821/s 246/434ms lag=67.5/168 dropped=812396 steal=47.2 cpu=9.6/194 11.7KB MISSED PASS
postgresql:zipf@500 tps=485 ms=2.9/5.4/10.2 lag=0.0/18.9 gap=18 PASS
postgresql:zipf@1000 tps=1005 ms=2.9/5.7/16.0 lag=0.0/18.4 gap=8 PASS
postgresql:zipf@1500 tps=1498 ms=2.9/6.5/21.5 lag=0.0/18.2 gap=6 PASS
postgresql:zipf@0 tps=2890 ms=3.3/1721/5151 lag=0.0/18.8 gap=6 attempts=2 PASS
postgresql:uniform@10000 tps=9965 ms=3.2/5.3/9.9 lag=0.0/18.4 gap=3 PASS
postgresql:uniform@20000 tps=20795 ms=213/388/430 lag=0.0/20.6 gap=9 PASS steal=14s
postgresql:uniform@0 tps=19569 ms=10.8/43.2/116 lag=0.0/20.0 gap=9 PASS steal=25s

old:zipf@60000x30 60061/s 6.5/11.4ms lag=32.2/58.0 steal=0.4 cpu=8.2/222 11.7KB MISSED PASS
old:zipf@20000x6 19932/s 4.7/7.6ms lag=19.3/46.4 steal=0.0 cpu=13.2/450 13.1KB MET PASS
old:zipf@40000x6 39911/s 5.6/9.4ms lag=29.6/51.5 steal=0.1 cpu=9.2/278 11.7KB MET PASS
old:zipf@120000x15 113307/s 218/238ms lag=65.2/73.1 dropped=105321 steal=1.0 cpu=7.4/167 11.6KB MISSED PASS
zipf@60000x30 59995/s 5.7/8.8ms lag=23.6/53.8 steal=1.0 cpu=8.8/233 11.6KB MET PASS
zipf@5000x6 4928/s 4.1/5.4ms lag=19.1/49.4 steal=0.0 cpu=44.0/1412 19.4KB MET PASS
zipf@20000x6 20063/s 4.6/6.8ms lag=20.3/131 steal=0.0 cpu=14.8/475 14.8KB MISSED PASS
zipf@40000x6 40096/s 5.2/7.8ms lag=22.1/127 steal=0.2 cpu=10.1/301 13.3KB MISSED PASS
zipf@80000x8 79955/s 6.6/10.5ms lag=29.2/53.9 steal=0.2 cpu=8.4/199 11.2KB MISSED PASS
zipf@100000x8 98018/s 11.6/242ms lag=37.8/59.2 dropped=14400 steal=0.2 cpu=9.0/179 11.3KB MISSED PASS
zipf@120000x15 109857/s 222/240ms lag=42.8/67.0 dropped=153439 steal=0.7 cpu=8.6/170 11.5KB MISSED PASS
zipf@150000x8 110603/s 233/245ms lag=55.3/75.4 dropped=427997 steal=0.4 cpu=8.5/170 11.5KB MISSED PASS
postgresql:zipf@500 tps=505 ms=2.7/5.4/8.8 lag=0.0/18.2 gap=19 PASS
postgresql:zipf@1000 tps=994 ms=2.8/5.3/11.7 lag=0.0/18.3 gap=9 PASS
postgresql:zipf@1500 tps=1488 ms=2.9/6.9/17.3 lag=0.0/18.2 gap=6 PASS
postgresql:zipf@0 tps=2976 ms=3.3/1535/5097 lag=0.0/18.8 gap=4 attempts=2 PASS
postgresql:uniform@10000 tps=9999 ms=3.2/5.2/14.1 lag=0.0/18.4 gap=3 PASS
postgresql:uniform@20000 tps=20082 ms=4.3/13.1/35.1 lag=0.0/19.8 gap=5 PASS
postgresql:uniform@0 tps=19351 ms=12.0/36.0/93.5 lag=0.0/20.0 gap=8 PASS steal=12s

old:zipf@60000x30 60015/s 8.6/22.0ms lag=35.0/59.4 steal=41.6 cpu=9.2/237 11.8KB MISSED PASS
old:zipf@20000x6 20000/s 5.1/8.5ms lag=19.5/47.2 steal=0.3 cpu=14.0/488 13.0KB MET PASS
old:zipf@40000x6 39933/s 5.7/9.6ms lag=25.5/53.3 steal=0.1 cpu=9.2/284 11.7KB MET PASS
old:zipf@120000x15 114363/s 216/236ms lag=56.7/70.6 dropped=95023 steal=0.5 cpu=7.4/167 11.6KB MISSED PASS
zipf@60000x30 59959/s 5.8/8.9ms lag=25.0/52.9 steal=1.5 cpu=8.9/235 11.6KB MET PASS
zipf@5000x6 4969/s 4.2/5.6ms lag=19.6/50.1 steal=0.1 cpu=44.6/1464 19.4KB MET PASS
zipf@20000x6 19949/s 4.7/7.0ms lag=20.6/110 steal=0.1 cpu=15.2/492 14.7KB MISSED PASS
zipf@40000x6 39787/s 5.3/7.8ms lag=23.1/123 steal=0.2 cpu=9.9/298 11.6KB MISSED PASS
zipf@80000x8 80054/s 6.8/11.8ms lag=28.8/54.9 steal=0.4 cpu=8.3/200 11.2KB MISSED PASS
zipf@100000x8 101465/s 11.6/216ms lag=36.5/61.8 dropped=1058 steal=0.2 cpu=8.6/172 11.3KB MISSED PASS
zipf@120000x15 117211/s 177/233ms lag=45.0/64.0 dropped=33096 steal=0.5 cpu=8.0/160 11.5KB MISSED PASS
zipf@150000x8 114903/s 232/246ms lag=56.6/74.1 dropped=381182 steal=0.1 cpu=8.1/166 11.5KB MISSED PASS
postgresql:zipf@500 tps=501 ms=2.7/4.8/9.9 lag=0.0/18.4 gap=20 PASS
postgresql:zipf@1000 tps=997 ms=2.7/5.2/9.7 lag=0.0/18.2 gap=9 PASS
postgresql:zipf@1500 tps=1517 ms=2.9/7.5/19.9 lag=0.0/18.2 gap=7 PASS
postgresql:zipf@0 tps=2972 ms=3.5/1762/4676 lag=0.0/19.4 gap=4 attempts=2 PASS
postgresql:uniform@10000 tps=9980 ms=3.4/5.7/11.6 lag=0.0/19.0 gap=3 PASS
postgresql:uniform@20000 tps=20010 ms=4.5/14.0/38.7 lag=0.0/19.3 gap=9 PASS
postgresql:uniform@0 tps=23491 ms=9.9/28.7/63.9 lag=0.0/18.4 gap=8 PASS
```

On a quiet host, 0.7.0 has a lower p99 than the release at each rate that both sustained, but the same saturated rate and no less CPU time per payment.
At 100,000/s both quiet runs dropped payments, although the saturated rate is higher. The lag of c exceeded 100 ms at 20,000 and 40,000/s in both, and never did in the release's. Neither cause is known.

## Faults: e4db4ac0

`benchmarks/run_suite.py results OPTIONS CASES`, in three rounds, sorted by case here. The plot shows the runs with the longest gaps of `site-paused` and `city-primary-paused`.
The clients had idle connections to the standbys, so the gaps contain no login.

```
city-standby-paused@60000 tps=59998 ms=6.5/210/236 lag=26.8/178 gap=203 full_s=0.3 end_p99=12.0 PASS steal=30s
city-standby-paused@60000 tps=59786 ms=5.9/251/347 lag=21.8/192 gap=222 refused=338 full_s=0.3 end_p99=9.5 PASS
city-standby-paused@60000 tps=59914 ms=5.9/212/244 lag=28.0/178 gap=225 full_s=0.3 end_p99=9.0 PASS steal=1s
city-primary-paused@60000 tps=59963 ms=391/1547/1565 gap=1350 full_s=1.6 end_p99=17.7 PASS steal=3s
city-primary-paused@60000 tps=59840 ms=220/1512/1601 gap=1372 full_s=1.5 end_p99=11.2 PASS
city-primary-paused@60000 tps=59920 ms=142/1512/1593 gap=1367 full_s=1.5 end_p99=10.6 PASS
city-fast-failover@60000 tps=59895 ms=6.6/769/908 gap=633 full_s=0.7 end_p99=13.9 PASS
city-fast-failover@60000 tps=59959 ms=6.6/831/865 gap=627 full_s=0.8 end_p99=10.6 PASS
city-fast-failover@60000 tps=59966 ms=6.2/722/850 gap=605 full_s=0.7 end_p99=12.8 PASS
etcd-paused@60000 tps=59948 ms=5.6/9.2/23.7 lag=25.9/52.8 gap=10 end_p99=12.2 PASS
etcd-paused@60000 tps=59972 ms=5.6/8.8/16.3 lag=25.3/54.5 gap=5 end_p99=9.1 PASS
etcd-paused@60000 tps=59896 ms=5.6/8.9/26.1 lag=23.3/51.9 gap=5 end_p99=9.2 PASS
etcd-leader-killed@60000 tps=60041 ms=5.7/8.7/13.7 lag=26.8/53.2 gap=6 end_p99=9.3 PASS steal=1s
etcd-leader-killed@60000 tps=60009 ms=5.7/8.5/20.5 lag=24.8/52.9 gap=4 end_p99=9.6 PASS
etcd-leader-killed@60000 tps=59965 ms=5.7/8.6/18.6 lag=25.1/55.2 gap=5 end_p99=8.5 PASS
etcd-majority-killed@60000 tps=59990 ms=5.9/9.7/19.4 lag=23.9/53.4 gap=8 end_p99=10.0 PASS steal=3s
etcd-majority-killed@60000 tps=60015 ms=5.7/8.8/20.5 lag=25.0/54.8 gap=6 end_p99=10.6 PASS
etcd-majority-killed@60000 tps=60089 ms=5.7/8.9/15.0 lag=23.4/53.1 gap=5 end_p99=11.2 PASS
instance-paused@60000x6 tps=59971 ms=201/963/4096 lag=32.8/757 gap=768 refused=38 full_s=0.9 end_p99=4081 PASS
instance-paused@60000x6 tps=59897 ms=261/966/4096 lag=32.5/761 gap=861 refused=46 full_s=0.9 end_p99=4085 PASS
instance-paused@60000x6 tps=59907 ms=251/998/4101 lag=28.2/54.5 gap=916 refused=75 full_s=0.9 end_p99=4089 PASS steal=1s
storage-killed@60000x8 tps=59340 ms=34.2/634/757 gap=479 refused=3260 full_s=0.7 end_p99=37.0 PASS
storage-killed@60000x8 tps=59241 ms=34.0/519/776 gap=416 refused=3357 full_s=0.5 end_p99=37.8 PASS
storage-killed@60000x8 tps=59434 ms=34.4/667/900 gap=446 refused=3254 full_s=0.7 end_p99=40.9 PASS steal=3s
site-paused@60000 tps=59809 ms=641/1879/1927 gap=1683 full_s=1.9 end_p99=38.0 PASS
site-paused@60000 tps=59742 ms=396/1766/2010 gap=1595 full_s=1.7 end_p99=38.1 PASS
site-paused@60000 tps=59794 ms=519/1766/1828 gap=1595 full_s=1.7 end_p99=37.9 PASS steal=2s
```

One run had all three sites on the machine's one virtual disk, which could not take the 700 MB/s:

```
zipf@60000x10 tps=54014 ms=8.0/1688/1796 lag=53.9/96.6 gap=46 disk=615/406 send_p99=1651 PASS steal=6s
```

## Payments before and after triggers, MERGE and SKIP LOCKED

The first command above, where `old` is e4db4ac0 and the other build is 06a41fda. The difference is within the range of the runs.

```
old:zipf@60000x10 59970/s 6.3/22.0ms lag=30.1/58.4 steal=8.0 cpu=8.7/232 PASS
old:zipf@120000x8 119204/s 42.3/135ms lag=42.1/63.4 steal=0.4 cpu=7.5/155 PASS
zipf@60000x10 60069/s 5.7/9.0ms lag=25.3/52.4 steal=0.7 cpu=8.7/230 PASS
zipf@120000x8 115006/s 207/232ms lag=47.3/69.4 dropped=19261 steal=6.4 cpu=7.7/158 PASS
old:zipf@60000x10 60045/s 5.8/9.2ms lag=24.8/52.3 steal=1.2 cpu=8.7/232 PASS
old:zipf@120000x8 118468/s 63.0/173ms lag=43.9/63.9 steal=0.6 cpu=8.0/157 PASS
zipf@60000x10 60060/s 5.6/8.5ms lag=24.9/55.3 steal=0.2 cpu=8.7/228 PASS
zipf@120000x8 119540/s 75.4/123ms lag=36.8/60.3 steal=0.3 cpu=8.0/158 PASS
old:zipf@60000x10 60004/s 5.7/8.8ms lag=25.0/52.5 steal=0.6 cpu=8.6/231 PASS
old:zipf@120000x8 108953/s 219/267ms lag=45.1/69.9 dropped=84789 steal=5.6 cpu=8.3/164 PASS
zipf@60000x10 60035/s 5.8/14.2ms lag=24.5/52.9 steal=0.5 cpu=9.0/234 PASS
zipf@120000x8 118515/s 153/229ms lag=47.0/66.1 dropped=5220 steal=1.2 cpu=7.8/156 PASS
```

## A clearing ledger: 06a41fda

This pgbench load is not in the repository. A payment is one PL/pgSQL call with a request identifier, a funds check, two balances, two entries, a message of 2 KB and an outbox row; one of 200,000 accounts receives a tenth of them.
Resubmissions, status inquiries, outbox workers with `SKIP LOCKED` and netting reports run beside it. Each run took 10 s. This build precedes a change that [saves about 5% of the writer's time](ledger-writer-profile.md).

| System, clients, offered rate | Payments/s | p50, ms | p99, ms | p99 of the workers; the reports, ms |
|---|---|---|---|---|
| RedoGuard, 512, closed loop | 7,149; 6,523; 6,482 | 46; 51; 51 | 92; 110; 123 | 4,853 to 5,737; 647 to 748 |
| The same without outbox workers | 12,727; 11,744; 13,700 | 31; 33; 27 | 68; 71; 62 | None; 547 to 1,275 |
| RedoGuard, 256, 5,000/s | 4,756; 4,738; 4,609 | 5.0; 5.0; 5.2 | 89; 84; 94 | 140 to 160; 461 to 511 |
| RedoGuard, 128, 2,000/s | 1,910; 1,967; 1,931 | 4.5; 4.4; 4.8 | 13; 10; 14 | 24 to 31; 414 to 493 |
| PostgreSQL, 128, closed loop | 2,240; 2,184; 2,185 | 4.0; 4.0; 4.2 | 955; 954; 1,057 | 24 to 36; 47 to 62 |
| PostgreSQL, 128, 2,000/s | 1,919; 1,880; 1,862 | 4.0; 4.0; 4.2 | 29; 33; 29 | 13 to 15; 39 to 54 |

All 15 checks of the data passed in every run, and on b after each of three kills of site a at 2,000/s. The load's own verdict was FAIL in seven of the nine runs with an offered rate, on both systems,
because the rate was 4 to 8% short. My guess, not tested, is that the logins count towards the 10 s.

## Other work: 393825af

Each cell lists the rounds in order. All runs that ended passed their checks. The time allowed only two rounds of the last seven rows.
The first round's output of the first six rows was lost when my timeout of 170 s ended the list during the final `count(*)` of `cold-inserts`. That case takes 100 s in all, against 24 s on PostgreSQL.
PostgreSQL's third round had up to 29 s of steal per case.

| Case and options, beside `OPTIONS` | RedoGuard | PostgreSQL |
|---|---|---|
| `primary-lookups@5000 --shared-cluster --warmup 1 --duration 3`, as the next five | 84,640; 85,518/s | 137,730; 148,917; 125,584 |
| `standby-lookups@5000`; pgbench was 85% busy on RedoGuard | 254,732; 259,827/s | 133,273; 142,854; 112,171 |
| `multi-row-inserts@0` | 311,250; 305,700 rows/s | 316,800; 319,550; 264,050 |
| `parallel-copy@0` | 850,641; 920,517 rows/s | 726,152; 766,334; 605,167 |
| `wide-scans@0`: `sum`, and `COPY TO` | 3,116,067; 3,428,844, and 118,187; 116,515 rows/s | 7,517,596; 7,408,757; 7,345,923, and 66,668; 71,866; 65,979 |
| `cold-inserts@0`; PostgreSQL had no memory limit, so its reads were not cold | 7,122; 6,702/s at a p99 of 347; 229 ms | 23,661; 25,219; 23,142 at 27; 24; 27 ms |
| `read-then-write@20000x4 --connections 400 --warmup 1`; PostgreSQL in a closed loop of 96 | 20,078; 19,824; 17,127/s at a p99 of 378; 212; 577 ms; steal 4; 0; 22 s | 11,962; 12,153; 8,483 at 17; 17; 24 ms |
| By hand, on an idle table of 2,000,000 rows of 124 bytes: `GROUP BY` with 100,003 groups on b | 0.694; 0.757; 0.991 s | 0.472; 0.482; 0.621 |
| The same: `DELETE` of 100,000 adjacent rows | 0.076; 0.111; 0.076 s | 0.106; 0.069; 0.069 |
| The same: `CREATE INDEX` on a scattered `bigint` | 1.798; 1.904; 2.061 s | 0.586; 0.603; 0.596 |
| The same: `DROP TABLE` of a partition with as many rows | 0.006; 0.004; 0.005 s | 0.086; 0.079; 0.110 |
| `uuid-keys@120000x5` by the first command above, as the next two | 99,978; 107,508; 102,175/s; steal 6.7; 1.3; 4.5 s | |
| `five-rows@120000x5` | 94,154; 89,258; 87,046/s | |
| `small-messages@300000x5` | 111,148; 116,471; 118,356/s; steal 7.1; 0.4; 4.9 s | |
| `mixed@60000 --warmup 3` | 37,519; 38,552; 34,802/s at a p99 of 4.0; 3.8; 4.9 s, with 9,672; 10,929; 6,701 updates/s; steal 2; 2; 22 s | |
| `verify@0 --accounts 5000000`, about 1 GB with files on tmpfs, as the next three | 309; 342 MB/s | |
| `seed@0` | 415; 537 MB/s | |
| `backup-and-restore@0`: the backup | 453; 490 MB/s | |
| The same: the restore | 704; 732 MB/s | |
| `during-backup@60000 --accounts 5000000 --warmup 3`, as the next two | p99 of 17.1; 11.1 ms; steal 17; 3 s | |
| `during-verify@60000` | p99 of 12.3; 24.8 ms; steal 4; 16 s | |
| `purges@60000` | p99 of 9.8; 15.8 ms, at most 22.4; each `DELETE` took 99 to 300 ms | |

An earlier build had one run of `read-then-write@20000` with a p99 of 14.7 ms. These three do not reproduce it.
Three alternating runs of 6 s with `OPTIONS --connections 400 --warmup 1` show that the features and fixes between these two commits are not the cause:

| `read-then-write` | e4db4ac0 | ba96f39f |
|---|---|---|
| p99 at 20,000/s, ms | 303; 240; 220 | 268; 236; 256 |
| p99 at 15,000/s, ms | 337; 314; 229 | 327; 230; 174 |
| Closed loop, per second | 29,325; 31,613; 31,368 | 30,666; 30,554; 30,820 |
| Its p99 and maximum, ms | 18.9/440; 18.3/464; 17.6/356 | 17.8/468; 18.1/404; 18.2/421 |

The p99 does not fall with the rate, and the closed loop has the same maximum. So each run probably has one stall of about 0.4 s, which I did not locate.
