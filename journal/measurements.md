# Measurements

Every result behind [docs/performance.md](../docs/performance.md); [benchmarks/README.md](../benchmarks/README.md) explains the
figures. Each block is one invocation of `benchmarks/run_suite.py results`, with the options in its comment and the cases that
begin its lines. Each commit had a fresh 32-core machine that ran nothing else. Earlier measurements are in this file's history.

## Commit 1385c37

```text
# --rest 40, one invocation each
zipf@60000x25 tps=51521 ms=34.5/5074/5158 lag=73.7/112 gap=41 disk=1094/437 dropped=89513 send_p99=4999 PASS 179s steal=55s
zipf@50000x25 tps=50046 ms=5.8/15.8/29.7 lag=30.4/57.7 gap=11 disk=1190/1161 send_p99=0.2 PASS 145s steal=5s
zipf@40000x25 tps=37975 ms=7.9/1775/1996 lag=56.8/89.9 gap=30 disk=889/554 send_p99=1738 PASS 137s steal=34s

# --warmup 4 --baseline-binary, built from bbbd096
baseline:zipf@0x3 tps=49397 ms=19.9/33.5/95.0 lag=20.5/46.3 gap=8 disk=1601/1535 send_p99=0.6 PASS 43s
zipf@0x3 tps=59603 ms=15.9/30.2/36.6 lag=35.7/61.9 gap=14 disk=1397/1339 send_p99=1.2 PASS 35s steal=2s
baseline:zipf@0x3 tps=45367 ms=21.4/38.9/98.1 lag=25.4/48.6 gap=6 disk=1494/1447 send_p99=0.7 PASS 20s steal=3s
zipf@0x3 tps=60708 ms=15.9/26.9/39.9 lag=36.6/62.4 gap=8 disk=1399/1317 send_p99=1.3 PASS 26s steal=3s
baseline:zipf@0x3 tps=50179 ms=19.6/33.1/69.4 lag=24.8/46.4 gap=7 disk=1608/1586 send_p99=0.7 PASS 20s
zipf@0x3 tps=61286 ms=15.6/25.5/33.1 lag=35.4/60.6 gap=16 disk=1411/1399 send_p99=1.2 PASS 25s

# The same options
baseline:zipf@30000x3 tps=30055 ms=13.1/27.0/52.4 lag=18.1/42.2 gap=8 disk=1001/990 send_p99=2.0 PASS 38s steal=10s
zipf@30000x3 tps=30093 ms=5.9/17.0/23.5 lag=29.6/55.4 gap=11 disk=709/706 send_p99=0.2 PASS 29s steal=7s
baseline:zipf@30000x3 tps=29921 ms=10.6/22.1/41.8 lag=14.9/37.2 gap=6 disk=1009/1001 send_p99=1.4 PASS 19s steal=3s
zipf@30000x3 tps=30051 ms=4.8/11.5/17.6 lag=27.0/55.2 gap=11 disk=709/706 send_p99=0.1 PASS 21s steal=5s
baseline:zipf@30000x3 tps=29879 ms=9.6/16.7/29.2 lag=12.6/34.9 gap=5 disk=1008/990 send_p99=0.9 PASS 19s
zipf@30000x3 tps=30000 ms=4.8/12.9/25.8 lag=30.2/55.5 gap=14 disk=720/705 send_p99=0.1 PASS 21s steal=1s

# --postgresql-directory /opt/postgresql/bin, with 18.6 from conda-forge
postgresql:one-client@0 tps=304 ms=3.3/3.9/4.5 lag=0.0/18.6 gap=5 disk=16/16 send_p99=0.0 PASS 27s
postgresql:zipf@1000 tps=1000 ms=3.7/7.4/17.2 lag=0.0/18.5 gap=8 disk=34/34 send_p99=0.4 PASS 15s
postgresql:zipf@1500 tps=1492 ms=3.7/9.9/34.8 lag=0.0/18.3 gap=7 disk=47/46 send_p99=0.4 PASS 15s
postgresql:zipf@0 tps=2504 ms=4.3/1575/5262 lag=0.0/18.8 gap=5 disk=63/60 attempts=2 send_p99=0.4 PASS 15s
postgresql:uniform@15000 tps=15074 ms=5.0/8.2/38.8 lag=8.3/22.2 gap=5 disk=231/230 send_p99=0.3 PASS 14s
postgresql:uniform@0 tps=22724 ms=10.6/22.4/108 lag=47.5/58.5 gap=10 disk=323/308 send_p99=2.0 PASS 15s
postgresql:interactive@0 tps=2226 ms=4.4/2268/5628 lag=0.0/18.6 gap=4 disk=60/50 send_p99=0.3 PASS 15s
postgresql:apply-4000@0x5 apply_tps=116585 mb_s=524 backlog_mb=464 seconds=0.89 primary_tps=20588 PASS 13s
postgresql:apply-100@0x5 apply_tps=169761 mb_s=102 backlog_mb=74 seconds=0.72 primary_tps=24415 PASS 14s
postgresql:tpcb@0 tps=11700 ms=15.6/104/378 clients=256 retried=0 failed=0 init_s=14 PASS 36s steal=5s
```

The disk was throttled after 15 s at 60,000/s and after 20 s at 40,000/s. Until then each second's median of the p99 per 100 ms
was 14 to 100 ms and 9 to 19 ms.

## Commit bda4ff0

```text
# --warmup 3
storage-killed@60000x10 tps=60122 ms=38.0/335/373 gap=257 disk=1059/859 refused=4 full_s=0.4 end_p99=47.9 PASS 66s steal=14s
storage-paused@60000 tps=46207 ms=2012/2112/2125 gap=853 disk=882/151 refused=8194 full_s=2.7 end_p99=2064 PASS 43s steal=33s
site-cut@60000 tps=50948 ms=1547/1756/1770 gap=1278 disk=987/595 refused=669 full_s=2.2 end_p99=1515 PASS 50s steal=25s
switchover@60000 tps=56995 ms=497/577/593 gap=148 disk=1334/1194 refused=5345 full_s=1.3 end_p99=548 PASS 34s steal=13s
link-late@60000 tps=60049 ms=8.7/28.9/47.1 lag=32.7/59.8 gap=32 disk=1457/1378 each_p99=29.2/28.8/28.8/29.0 PASS 35s steal=3s
instance-killed@60000 tps=60027 ms=176/393/404 lag=35.7/64.2 gap=271 disk=1423/918 full_s=0.4 end_p99=149 PASS 27s
unsent-to-b-killed@60000 tps=64733 ms=1751/2224/2254 lag=36.1/66.2 gap=354 disk=1431/924 refused=5496 full_s=0.4 end_p99=1813 unsent_ms=2003 PASS 30s
receiver-killed@60000 tps=60230 ms=17.6/116/126 lag=465/64.6 gap=25 disk=1316/1060 full_s=0.4 end_p99=27.6 PASS 29s
instance-paused@60000 tps=53750 ms=767/845/4202 lag=34.9/60.8 gap=708 disk=1342/890 full_s=0.8 end_p99=806 PASS 30s steal=5s
receiver-paused@60000 tps=54120 ms=715/826/835 lag=1329/73.8 gap=661 disk=1232/736 full_s=1.8 end_p99=829 PASS 30s steal=2s
standby-lost@60000 tps=34299 gap=4311 disk=822/2 refused=258207 full_s=5.2 end_p99=92.4 answer_ms=1525/1533 PASS 35s steal=4s
site-paused@60000 tps=50603 ms=1302/1467/1477 gap=1228 disk=956/454 full_s=2.4 end_p99=1295 PASS 45s steal=4s
unsent-to-c-killed@60000 tps=53526 ms=627/816/832 lag=52.5/2145 gap=491 disk=1305/821 full_s=0.9 end_p99=600 unsent_ms=2035 PASS 31s
applier-killed@60000 ERROR OperationalError: connection failed: FATAL: the instance is starting, fenced or not yet up to date 9s
link-late@30000x5 tps=30063 ms=5.0/16.7/34.7 lag=27.9/55.1 gap=31 disk=725/719 each_p99=16.8/16.7/16.8/16.7 PASS 20s

# --shared-cluster --duration 3
zipf@30000x25 tps=30014 ms=5.5/13.3/31.3 lag=31.4/58.3 gap=19 disk=717/696 send_p99=0.3 PASS 103s steal=70s
one-client@0 tps=224 ms=4.5/5.5/7.7 lag=29.5/52.9 gap=8 disk=17/16 send_p99=0.0 PASS 10s
tpcb@0x5 tps=38195 ms=25.1/42.4/78.6 clients=1000 retried=11 failed=0 init_s=12 PASS 27s steal=9s
zipf@20000x25 tps=19982 ms=4.4/11.3/23.3 lag=30.0/57.7 gap=13 disk=481/464 send_p99=0.3 PASS 45s steal=29s
zipf@40000x25 tps=40035 ms=4.4/9.2/20.5 lag=28.8/56.9 gap=10 disk=953/920 send_p99=0.2 PASS 64s steal=9s
zipf@30000x25 tps=29983 ms=4.1/8.5/16.5 lag=28.2/55.6 gap=8 disk=717/697 send_p99=0.1 PASS 53s steal=11s
uniform@30000x25 tps=30061 ms=3.8/7.3/14.4 lag=28.8/56.2 gap=6 disk=726/709 send_p99=0.1 PASS 53s steal=4s
interactive@0 tps=2972 ms=3.5/924/998 lag=25.6/51.4 gap=4 disk=97/85 send_p99=0.1 PASS 12s
small-messages@0 tps=100888 ms=9.8/14.9/18.6 lag=33.9/61.3 gap=5 disk=304/297 send_p99=0.8 PASS 10s steal=3s
bursts@20000x8 tps=29921 ms=5.2/27.4/30.8 lag=34.4/58.6 gap=8 disk=724/465 send_p99=5.4 peak=59563 PASS 22s steal=4s
copy@30000 tps=30080 ms=5.0/35.6/55.7 lag=61.2/85.4 gap=37 disk=831/826 batches=3x100000 batch_ms=149/243 PASS 13s steal=2s
purges@30000 tps=30036 ms=3.9/6.8/12.7 lag=27.5/55.9 gap=5 disk=721/714 batches=3x100000 batch_ms=70.6/106 PASS 17s
batch-inserts@30000 tps=29941 ms=4.1/7.4/17.0 lag=29.0/55.3 gap=5 disk=708/701 batches=3x10000 batch_ms=105/131 PASS 13s steal=1s
uuid-keys@30000 tps=30023 ms=6.8/21.6/29.1 lag=33.4/60.8 gap=9 disk=761/759 send_p99=0.9 PASS 13s steal=10s
text-keys@30000 tps=30003 ms=4.1/7.8/11.4 lag=28.7/55.8 gap=6 disk=763/759 send_p99=0.1 PASS 13s steal=1s
composite-keys@30000 tps=30034 ms=4.0/6.8/10.3 lag=29.3/56.0 gap=4 disk=704/703 send_p99=0.2 PASS 13s
increasing-keys@30000 tps=30109 ms=3.9/6.5/9.1 lag=28.5/55.7 gap=5 disk=706/696 send_p99=0.1 PASS 12s steal=2s
hot-account@30000 tps=29918 ms=3.7/5.5/11.4 lag=28.9/53.9 gap=5 disk=620/619 send_p99=0.1 PASS 10s
moving-hot-set@30000 tps=30027 ms=3.9/6.8/10.5 lag=29.6/57.4 gap=4 disk=705/692 send_p99=0.2 PASS 12s
lookups@30000 tps=30055 ms=4.2/8.3/14.9 lag=21.8/48.7 gap=6 disk=736/720 lookup_ms=3.9/10.4 send_p99=0.1 PASS 13s
simple-protocol@30000 tps=29994 ms=3.6/5.8/8.8 lag=27.7/54.1 gap=4 disk=701/696 send_p99=0.1 PASS 11s
standby-scans@30000 tps=29968 ms=3.7/7.5/12.2 lag=29.2/54.5 gap=3 disk=701/698 scans=2/1 scan_ms=1736/3113 cancelled=0 PASS 13s
large-copy@30000 tps=30018 ms=4.9/475/497 lag=447/475 gap=413 disk=935/718 batches=1x1000000 batch_ms=1982/1982 PASS 14s
zipf@120000x5 tps=73829 ms=3312/4644/4658 lag=66.7/93.5 gap=6 disk=1721/1483 send_p99=4607 PASS 38s

# No options
apply-4000@0x6 apply_tps=434783 mb_s=1576 backlog_mb=1516 seconds=0.96 primary_tps=69539 PASS 35s
apply-100@0x6 apply_tps=1725282 mb_s=1034 backlog_mb=408 seconds=0.39 primary_tps=113199 PASS 23s

# --warmup 5
sustained@60000x600 tps=60002 ms=5.7/86.9/211 lag=35.2/62.9 gap=16 disk=1450/1206 min_tps=53974 disk_gb=16 rss_mib=4439/1244>4439/1244 PASS 640s steal=66s

# --accounts 1000000 --warmup 3
4000-connections@0x3 tps=73491 ms=50.9/77.7/84.0 lag=72.3/107 gap=22 disk=1518/1451 send_p99=1.5 rss_mib=1292/395 data_mib=1405 PASS 36s steal=2s
instances-1@0x3 tps=55727 ms=17.4/27.0/33.7 lag=21.5/40.7 gap=5 disk=1163/1141 send_p99=0.4 PASS 23s
instances-2@0x3 tps=68235 ms=14.4/22.2/26.9 lag=29.9/56.2 gap=7 disk=1403/1267 send_p99=0.6 PASS 24s
```

`applier-killed` ended 9 s after its start, before any load, when an instance of the new cluster refused the suite's connection.
An earlier measurement had the same error once. We did not find out which instance or why. The time allowed ended during `instances-4`.

In `sustained`, the median of the p99 per 100 ms, for each 30 s: 22 16 15 13 10 10 10 8 9 8 8 7 7 7 7 7 7 7 7 7 ms.

The plot of the faults was drawn from these thousands of payments/s for each 200 ms after the warm-up:

```text
storage-killed 69 67 60 55 63 18 15 57 52 68 65 70 70 78 72 64 77 69 62 59 60 59 59 59 59 59 57 64 61 59 61 60 60 60 58
storage-paused 68 63 72 66 63 17 0 0 0 11 33 6 0 0 0 10 49 51 51 62 42 62 65 58 62 55 57 59 66 61 61 65 64 58 60
site-paused 59 59 59 62 60 9 0 0 0 0 0 28 50 52 65 60 51 49 50 56 68 64 59 54 65 64 64 64 65 70 67 63 61 62 60
site-cut 60 55 65 63 62 12 0 0 0 0 0 11 43 51 51 47 56 56 57 59 60 60 61 66 60 62 64 66 69 67 66 66 61 65 77
switchover 59 56 61 68 67 37 24 42 47 54 50 48 56 59 58 58 60 66 65 65 63 59 65 71 69
link-late 59 58 63 61 59 60 59 62 57 62 61 60 58 61 61 59 60 62 59 60 60 60 61 60 60 59 60 60 60 60 60 59 59 59 61
instance-killed 63 59 60 59 60 12 23 49 50 53 72 79 73 60 63 72 64 60 60 70 80 82 60 60 60
instance-paused 60 63 65 65 64 12 0 0 13 59 66 65 69 65 58 57 56 57 60 60 63 59 61 70 80
unsent-to-b-killed 0 12 51 56 61 66 66 68 68 69 70 75 81 78 77 74 73 75 70 72 73 70 77 73 69
unsent-to-c-killed 28 0 3 18 18 54 66 64 61 63 63 65 74 67 63 63 65 67 60 65 66 63 64 62 57
receiver-killed 58 61 61 57 59 64 47 57 56 56 59 67 64 67 63 69 60 61 59 60 60 58 62 60 61
receiver-paused 62 73 68 71 71 18 0 0 29 66 66 52 53 45 62 54 55 55 60 57 65 70 68 65 70
standby-lost 64 61 67 56 60 13 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 8 53 44 46 38 49 54 57 63
```

## Commit 83f9a61, on the development machine

Its source equals `ffe08c1`. The host was busy.

```text
# --warmup 4
one-client@0 tps=168 ms=5.5/11.0/53.1 lag=34.4/60.6 gap=53 disk=14/14 send_p99=0.0 PASS 46s steal=10s
applier-killed@60000 tps=37990 ms=3468/4296/4332 lag=49.0/93.3 gap=455 disk=894/559 full_s=never end_p99=3194 PASS 44s steal=30s
data-1x@30000 tps=29731 ms=32.4/194/237 gap=199 disk=145/126 refused=7 full_s=0.3 rss_mib=521/168 data_mib=367 PASS 38s steal=5s
data-10x@30000 tps=26600 ms=156/492/593 gap=258 disk=338/244 refused=986 full_s=0.4 rss_mib=571/214 data_mib=3241 PASS 78s steal=9s
small-cache@0 tps=12041 ms=63.3/274/570 lag=122/137 gap=50 disk=476/392 send_p99=1.6 rss_mib=226/76 data_mib=631 PASS 36s steal=2s
apply-small-cache@0 apply_tps=55643 mb_s=216 backlog_mb=535 seconds=2.48 primary_tps=13683 PASS 42s steal=1s
```

## Shortly before 1385c37, on the development machine

The build had temporary probes, which were switched off. With tpcb-like, the eight pgbench threads were 58 to 78% busy and waited for a core in most of the remaining time.

```text
# --accounts 100000 --warmup 3; the second with --connections 1600
tpcb@0 tps=47421 ms=19.7/39.9/88.0 clients=1000 retried=24 failed=0 init_s=15 PASS 45s steal=7s
tpcb@0 tps=47292 ms=30.4/104/204 clients=1600 retried=28 failed=0 init_s=16 PASS 48s steal=7s

# --warmup 4
data-1x@30000 tps=29797 ms=35.9/286/336 gap=236 disk=139/126 refused=3 full_s=0.3 rss_mib=372/214 data_mib=367 PASS 32s steal=3s
data-10x@30000 tps=29446 ms=38.0/216/290 gap=228 disk=353/289 refused=759 full_s=0.3 rss_mib=554/212 data_mib=3253 PASS 82s steal=3s
apply-4000@0 apply_tps=235252 mb_s=831 backlog_mb=4982 seconds=5.99 primary_tps=70456 PASS 114s steal=5s
```
