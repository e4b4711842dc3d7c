# Measurements up to 0.3.0

[measurements-0.5.0.md](measurements-0.5.0.md) has the current results. Those of commit `739164c` were published with 0.3.0; the others are of version 0.2.0, mostly on quieter hosts.
[benchmarks/README.md](../../benchmarks/README.md) explains the figures. Each block is one invocation of `benchmarks/run_suite.py results`, with the options in its comment
and the cases that begin its lines. Unless stated, each commit had a fresh 32-core machine that ran nothing else.

## Commit 739164c, on two fresh machines

```text
# --warmup 5
sustained@60000x600 tps=51016 ms=4416/5082/5436 lag=74.7/130 gap=272 disk=1206/319 dropped=5208295 min_tps=14830 disk_gb=19 rss_mib=4447/1259>4457/1259 PASS 635s steal=10s

# No options
apply-4000-workers-1@0x6 apply_tps=369302 mb_s=1333 backlog_mb=1693 seconds=1.27 primary_tps=77985 PASS 32s
apply-4000-workers-2@0x6 apply_tps=390640 mb_s=1417 backlog_mb=1469 seconds=1.04 primary_tps=67312 PASS 24s
apply-4000-workers-4@0x6 apply_tps=362507 mb_s=1315 backlog_mb=1477 seconds=1.12 primary_tps=67705 PASS 24s steal=1s
apply-4000-workers-8@0x6 apply_tps=356592 mb_s=1295 backlog_mb=1457 seconds=1.13 primary_tps=66709 PASS 24s
apply-100-workers-1@0x6 apply_tps=1332535 mb_s=803 backlog_mb=348 seconds=0.43 primary_tps=96012 PASS 22s
apply-100-workers-2@0x6 apply_tps=1790165 mb_s=1072 backlog_mb=402 seconds=0.38 primary_tps=111788 PASS 20s
apply-100-workers-4@0x6 apply_tps=1776084 mb_s=1068 backlog_mb=371 seconds=0.35 primary_tps=102566 PASS 22s steal=4s
apply-100-workers-8@0x6 apply_tps=1636355 mb_s=986 backlog_mb=344 seconds=0.35 primary_tps=94935 PASS 21s

# --shared-cluster --duration 3, on the second machine; the time allowed ended during uniform@50000x25
zipf@50000x25 tps=35196 ms=4760/5064/5120 lag=72.1/109 gap=75 disk=703/503 dropped=210080 send_p99=5000 PASS 83s steal=53s
one-client@0 tps=306 ms=3.2/4.9/6.2 lag=28.6/57.9 gap=6 disk=18/17 send_p99=0.0 PASS 10s
zipf@60000x25 tps=59602 ms=5.1/162/223 lag=30.9/58.6 gap=14 disk=1407/932 send_p99=136 PASS 51s steal=1s
zipf@0x3 tps=63951 ms=15.6/20.7/28.5 lag=36.6/61.5 gap=6 disk=1494/1474 send_p99=0.6 PASS 13s steal=1s
tpcb@0x5 tps=45559 ms=20.4/45.0/103 clients=1000 retried=14 failed=0 init_s=12 PASS 26s steal=1s
```

Version 0.2.0 had held the rate of `sustained` on another machine. This one committed 67,000 to 78,000/s in short runs, and its disk fell to 319 MB/s at times,
so the disk is the likely cause; that was not traced. To look for a regression, both versions then ran for 50 s on the busy development machine, with 2 cores compiling:

```text
# --warmup 5 --baseline-binary, built from b7aa78b (version 0.2.0)
sustained@60000x50 tps=45873 ms=5023/5056/5108 lag=68.7/111 gap=42 disk=1014/796 dropped=547625 min_tps=35994 disk_gb=15 rss_mib=4443/1255>4453/1259 PASS 96s steal=172s
baseline:sustained@60000x50 tps=41769 ms=5028/5072/5132 lag=67.3/105 gap=46 disk=959/541 dropped=806089 min_tps=17646 disk_gb=13 rss_mib=4441/1259>4449/1259 PASS 108s steal=251s
```

## Commit 739164c, on the development machine

It had Linux 7.3, where those of version 0.2.0 had 6.18. Nothing else ran on it, but its host was busy throughout. In the last two blocks the virtual CPUs waited for up to a fifth of the time.

```text
# --postgresql-directory POSTGRESQL/bin
postgresql:one-client@0 tps=175 ms=5.4/10.3/12.8 lag=0.0/21.0 gap=13 disk=11/11 send_p99=0.0 PASS 45s steal=4s
postgresql:zipf@1000 tps=983 ms=5.7/18.0/64.4 lag=0.0/20.4 gap=10 disk=29/28 send_p99=0.9 PASS 19s steal=6s
postgresql:zipf@1500 tps=1300 ms=314/3429/5885 lag=0.0/25.0 gap=8 disk=32/29 attempts=2 send_p99=674 PASS 20s steal=17s
postgresql:zipf@0 tps=1315 ms=8.0/3305/5893 lag=0.0/23.4 gap=8 disk=31/27 attempts=2 send_p99=0.6 PASS 18s steal=17s
postgresql:uniform@15000 tps=10682 ms=1998/3023/3197 lag=29.4/39.6 gap=35 disk=152/141 send_p99=2998 PASS 21s steal=45s
postgresql:uniform@0 tps=11160 ms=20.3/60.1/204 lag=0.0/27.7 gap=15 disk=159/155 send_p99=4.4 PASS 19s steal=33s
postgresql:interactive@0 tps=1380 ms=7.0/3112/5640 lag=0.0/22.6 gap=10 disk=34/29 send_p99=0.3 PASS 19s steal=13s
postgresql:apply-4000@0x5 apply_tps=46868 mb_s=211 backlog_mb=366 seconds=1.73 primary_tps=16170 PASS 19s steal=19s
postgresql:apply-100@0x5 apply_tps=112208 mb_s=66 backlog_mb=55 seconds=0.82 primary_tps=18461 PASS 18s steal=18s
postgresql:tpcb@0 tps=6878 ms=26.5/182/560 clients=256 retried=0 failed=0 init_s=22 PASS 54s steal=22s

# --warmup 4 --baseline-binary, built from bbbd096
baseline:zipf@0x3 tps=25264 ms=35.7/117/664 lag=58.0/84.6 gap=9 disk=844/800 send_p99=2.2 PASS 56s steal=72s
zipf@0x3 tps=41364 ms=23.0/57.0/69.4 lag=45.4/78.6 gap=36 disk=840/796 send_p99=0.9 PASS 47s steal=24s
baseline:zipf@0x3 tps=27138 ms=34.3/86.3/573 lag=52.1/67.7 gap=9 disk=902/848 send_p99=1.8 PASS 25s steal=38s
zipf@0x3 tps=43798 ms=21.9/39.8/59.8 lag=42.3/76.3 gap=20 disk=921/894 send_p99=1.1 PASS 36s steal=14s
baseline:zipf@0x3 tps=27013 ms=33.9/96.0/583 lag=36.4/61.8 gap=10 disk=896/815 send_p99=1.3 PASS 27s steal=30s
zipf@0x3 tps=41988 ms=23.0/43.6/64.4 lag=49.3/73.5 gap=35 disk=853/830 send_p99=1.0 PASS 37s steal=11s
baseline:zipf@30000x3 tps=29527 ms=1076/1177/1240 lag=31.3/58.1 gap=12 disk=971/929 send_p99=1148 PASS 26s steal=2s
zipf@30000x3 tps=30000 ms=6.4/14.9/19.7 lag=34.7/60.7 gap=9 disk=709/699 send_p99=0.2 PASS 36s steal=4s
baseline:zipf@30000x3 tps=29223 ms=1121/1234/1309 lag=27.0/58.9 gap=9 disk=954/949 send_p99=1206 PASS 26s steal=5s
zipf@30000x3 tps=30030 ms=7.8/21.6/38.6 lag=33.1/60.4 gap=14 disk=705/693 send_p99=0.3 PASS 36s steal=7s
baseline:zipf@30000x3 tps=29704 ms=898/953/994 lag=31.1/52.0 gap=7 disk=969/895 send_p99=927 PASS 25s steal=8s
zipf@30000x3 tps=29802 ms=8.0/23.3/33.3 lag=37.5/62.2 gap=14 disk=701/694 send_p99=0.3 PASS 35s steal=6s

# --warmup 3
storage-killed@60000x10 tps=57767 ms=655/789/809 gap=271 disk=856/754 refused=244 full_s=0.9 end_p99=721 PASS 55s steal=11s
storage-paused@60000 tps=43318 ms=2408/2648/2671 gap=1014 disk=786/628 refused=13208 full_s=never end_p99=2646 PASS 49s steal=24s
site-paused@60000 tps=38360 ms=3876/4343/4370 gap=1476 disk=652/485 full_s=5.7 end_p99=3903 PASS 53s steal=85s
site-cut@60000 tps=37213 ms=3164/5094/5183 gap=1540 disk=683/538 refused=923 dropped=26595 full_s=never end_p99=4649 PASS 54s steal=59s
switchover@60000 tps=44522 ms=2000/2199/2214 gap=247 disk=993/848 refused=4620 full_s=never end_p99=2187 PASS 39s steal=7s
link-late@60000 tps=56757 ms=1813/2065/2078 lag=50.1/79.5 gap=31 disk=1085/920 each_p99=2064/2065/2065/2065 PASS 38s steal=7s
instance-killed@60000 tps=37950 ms=3248/3883/3895 lag=63.6/90.6 gap=264 disk=761/667 full_s=never end_p99=3052 PASS 38s steal=48s
applier-killed@60000 tps=34782 ms=2990/3445/3460 lag=56.5/83.3 gap=1043 disk=839/441 full_s=never end_p99=2901 PASS 38s steal=2s
unsent-to-b-killed@60000 tps=43328 ms=3703/3849/3860 lag=45.6/74.6 gap=476 disk=855/446 refused=12218 full_s=never end_p99=3653 unsent_ms=2003 PASS 37s steal=3s
unsent-to-c-killed@60000 tps=44478 ms=2120/2348/2355 lag=50.5/2214 gap=304 disk=933/850 full_s=never end_p99=2221 unsent_ms=2036 PASS 37s steal=6s
instance-paused@60000 tps=36603 ms=2972/3424/5150 lag=52.3/84.5 gap=837 disk=941/797 full_s=never end_p99=2934 PASS 36s steal=7s
receiver-killed@60000 tps=46514 ms=2162/2793/2820 lag=911/94.8 gap=82 disk=881/758 full_s=never end_p99=2258 PASS 38s steal=17s
receiver-paused@60000 tps=37101 ms=2808/3267/3278 lag=2641/159 gap=635 disk=733/581 full_s=never end_p99=2737 PASS 38s steal=9s
standby-lost@60000 tps=22581 gap=4655 disk=485/2 refused=257733 full_s=never end_p99=3323 answer_ms=1535/3460 PASS 42s steal=13s
link-late@40000 tps=39890 ms=17.7/53.5/66.2 lag=43.6/77.5 gap=24 disk=908/827 each_p99=53.2/53.6/53.6/53.8 PASS 39s steal=9s

# --shared-cluster --duration 3
zipf@40000x25 tps=40025 ms=7.6/24.8/37.3 lag=36.1/64.8 gap=26 disk=955/909 send_p99=0.8 PASS 89s steal=12s
interactive@0 tps=2528 ms=3.9/962/996 lag=28.6/55.2 gap=8 disk=82/72 send_p99=0.0 PASS 11s steal=1s
small-messages@0 tps=78428 ms=12.4/17.7/20.1 lag=35.9/63.8 gap=5 disk=246/229 send_p99=0.7 PASS 12s
bursts@20000x8 tps=30047 ms=15.9/140/153 lag=42.9/71.0 gap=26 disk=724/450 send_p99=116 peak=55926 PASS 20s steal=14s
copy@30000 tps=30053 ms=9.9/76.8/95.9 lag=111/135 gap=63 disk=801/760 batches=3x100000 batch_ms=379/404 PASS 12s steal=7s
purges@30000 tps=29775 ms=7.9/20.3/26.7 lag=38.2/65.6 gap=11 disk=714/704 batches=3x100000 batch_ms=106/213 PASS 15s steal=7s
batch-inserts@30000 tps=30050 ms=6.9/20.6/37.5 lag=39.3/63.5 gap=19 disk=712/707 batches=3x10000 batch_ms=138/156 PASS 12s steal=8s
uuid-keys@30000 tps=30097 ms=8.3/17.9/39.1 lag=38.6/66.0 gap=12 disk=762/754 send_p99=0.2 PASS 12s steal=9s
text-keys@30000 tps=29809 ms=8.1/22.1/30.3 lag=39.7/69.6 gap=16 disk=751/747 send_p99=0.3 PASS 12s steal=8s
composite-keys@30000 tps=29910 ms=7.1/17.1/21.8 lag=34.9/60.8 gap=10 disk=699/680 send_p99=0.2 PASS 12s steal=9s
increasing-keys@30000 tps=30179 ms=7.1/18.2/26.9 lag=35.8/69.0 gap=11 disk=703/695 send_p99=0.2 PASS 12s steal=8s
hot-account@30000 tps=30024 ms=7.1/19.2/30.4 lag=39.3/63.3 gap=15 disk=625/623 send_p99=0.2 PASS 11s steal=7s
moving-hot-set@30000 tps=29924 ms=7.6/20.1/27.4 lag=38.9/66.4 gap=12 disk=704/699 send_p99=0.2 PASS 11s steal=7s
lookups@30000 tps=30000 ms=7.0/16.6/29.4 lag=32.8/65.3 gap=9 disk=718/711 lookup_ms=12.6/39.4 send_p99=2.8 PASS 10s steal=8s
simple-protocol@30000 tps=29907 ms=5.8/15.6/24.0 lag=34.9/62.9 gap=9 disk=699/686 send_p99=0.2 PASS 10s steal=7s
standby-scans@30000 tps=30147 ms=7.2/21.2/35.0 lag=41.5/66.2 gap=20 disk=705/705 scans=1/2 scan_ms=3150/2450 cancelled=0 PASS 12s steal=8s
large-copy@30000 tps=28783 ms=8.3/704/734 lag=34.8/59.7 gap=69 disk=696/656 batches=1x1000000 batch_ms=3094/3094 PASS 15s steal=7s
tpcb@0x5 tps=28619 ms=32.4/61.9/769 clients=1000 retried=7 failed=0 init_s=17 PASS 32s steal=10s

# --warmup 4
data-1x@30000 tps=29742 ms=38.2/296/356 gap=270 disk=136/109 refused=7 full_s=0.4 rss_mib=263/54 storage_mib=115 data_mib=373 PASS 52s steal=39s
data-10x@30000 tps=21893 ms=1738/2056/2170 gap=284 disk=257/217 refused=1081 full_s=never rss_mib=518/110 storage_mib=177 data_mib=3271 PASS 124s steal=160s
full-cache-1x@1000 tps=983 ms=37.0/158/193 gap=197 disk=25/24 refused=9 full_s=0.3 rss_mib=73/43 storage_mib=63 data_mib=48 PASS 26s steal=20s
full-cache-10x@1000 tps=959 ms=37.8/172/230 gap=209 disk=31/26 refused=9 full_s=0.3 rss_mib=100/45 storage_mib=66 data_mib=320 PASS 31s steal=19s
small-cache@0 tps=9214 ms=79.7/413/1177 lag=173/196 gap=110 disk=378/364 send_p99=0.8 rss_mib=213/81 data_mib=557 PASS 25s steal=11s
apply-small-cache@0 apply_tps=21752 mb_s=86 backlog_mb=401 seconds=4.64 primary_tps=9998 PASS 43s steal=13s
apply-4000@0 apply_tps=160220 mb_s=569 backlog_mb=3485 seconds=6.13 primary_tps=49037 PASS 72s steal=21s

# --accounts 1000000 --warmup 3
4000-connections@0x3 tps=56465 ms=67.8/102/112 lag=80.2/124 gap=27 disk=1086/1032 send_p99=1.4 rss_mib=1306/412 data_mib=1046 PASS 30s steal=2s
instances-1@0x3 tps=33179 ms=30.4/41.4/44.9 lag=18.2/49.3 gap=10 disk=704/670 send_p99=0.1 PASS 27s
instances-2@0x3 tps=46296 ms=21.4/31.0/35.9 lag=35.5/64.4 gap=9 disk=960/957 send_p99=0.6 PASS 22s steal=2s
instances-4@0x3 tps=44545 ms=22.0/34.2/40.2 lag=42.4/69.5 gap=12 disk=923/904 send_p99=1.2 PASS 18s
instances-8@0x3 tps=38888 ms=25.3/36.8/45.0 lag=45.4/69.9 gap=8 disk=821/809 send_p99=2.3 PASS 21s steal=2s

# --shared-cluster --duration 3
zipf@50000x10 tps=52595 ms=16.0/397/423 lag=44.3/73.8 gap=15 disk=1072/1001 send_p99=378 PASS 64s steal=50s
zipf@40000x25 tps=30782 ms=5000/5047/5087 lag=73.8/118 gap=36 disk=642/547 dropped=80413 send_p99=5000 PASS 63s steal=213s
zipf@50000x25 tps=42931 ms=2133/5038/5079 lag=63.5/98.4 gap=25 disk=844/683 dropped=22200 send_p99=4999 PASS 71s steal=124s
zipf@60000x25 tps=42249 ms=5021/5055/5083 lag=70.5/105 gap=28 disk=833/649 dropped=286716 send_p99=5000 PASS 75s steal=177s
one-client@0 tps=74 ms=12.3/36.6/42.7 lag=47.4/74.9 gap=43 disk=11/10 send_p99=0.1 PASS 12s steal=58s
uniform@40000x25 tps=23350 ms=5031/5082/5143 lag=95.3/147 gap=39 disk=516/390 dropped=351401 send_p99=5000 PASS 60s steal=400s
uniform@50000x25 tps=23934 ms=5043/5105/5152 lag=103/150 gap=45 disk=515/429 dropped=597204 send_p99=5000 PASS 63s steal=425s
one-client@0 tps=50 ms=19.3/42.5/44.9 lag=48.4/82.9 gap=45 disk=9/8 send_p99=0.0 PASS 12s steal=76s
zipf@10000x5 tps=8633 ms=1172/1304/1324 lag=70.7/109 gap=29 disk=200/180 send_p99=1279 PASS 19s steal=137s
zipf@20000x5 tps=17826 ms=584/797/826 lag=72.8/109 gap=26 disk=416/385 send_p99=772 PASS 17s steal=95s
zipf@30000x5 tps=27630 ms=513/745/764 lag=78.1/109 gap=23 disk=632/545 send_p99=721 PASS 19s steal=78s
zipf@70000x5 tps=45270 ms=2825/4364/4377 lag=68.3/103 gap=27 disk=872/857 send_p99=4341 PASS 27s steal=63s
one-client@0 tps=130 ms=7.2/14.2/16.5 lag=34.5/64.1 gap=16 disk=13/13 send_p99=0.1 PASS 11s steal=27s
zipf@120000x4 tps=48311 ms=4832/5087/5103 lag=99.6/139 gap=20 disk=896/874 dropped=181018 send_p99=5000 PASS 27s steal=52s

# --warmup 2 --baseline-binary, built from 418288e (version 0.1.0)
baseline:one-client@0x3 tps=98 ms=9.6/21.4/25.1 lag=26.9/55.6 gap=25 disk=22/20 send_p99=0.0 PASS 50s steal=52s
one-client@0x3 tps=117 ms=7.7/21.4/31.0 lag=36.6/63.9 gap=31 disk=13/12 send_p99=0.0 PASS 35s steal=26s
baseline:one-client@0x3 tps=87 ms=11.1/21.7/30.7 lag=30.3/55.3 gap=31 disk=20/19 send_p99=0.0 PASS 21s steal=19s
one-client@0x3 tps=116 ms=7.9/18.1/25.5 lag=34.8/64.0 gap=25 disk=13/13 send_p99=0.1 PASS 23s steal=17s
```

`small-cache` and `apply-small-cache` are slower than in 0.2.0. The host or the smaller limit on pending page writes may be the cause; they were not separated.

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

# --postgresql-directory POSTGRESQL/bin, with 18.6 from conda-forge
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
