# Measurements

Every result behind [docs/performance.md](../docs/performance.md); [benchmarks/README.md](../benchmarks/README.md) explains the
figures. Each block is one invocation of `benchmarks/run_suite.py results`, with the options in its comment and the cases that
begin its lines. The plots were drawn from the printed summaries and series; `storage-killed` shows 8 of its 12 s.

## Commit 5ce9afb

A fresh 32-core machine that ran nothing else. 25,000/s and 20,000/s were tried because no rate of the first block passed.

```text
zipf@30000x25 tps=30014 ms=5.4/11.8/26.9 lag=23.2/49.8 gap=10 disk=738/702 send_p99=0.2 PASS 111s steal=50s
zipf@35000x25 tps=34956 ms=11.1/1577/1703 lag=69.2/148 gap=114 disk=839/327 send_p99=1553 PASS 93s steal=44s
zipf@40000x25 tps=38468 ms=6.1/1392/1643 lag=45.4/75.7 gap=56 disk=903/637 send_p99=1337 PASS 105s steal=13s
zipf@45000x25 tps=41749 ms=9.0/1833/1920 lag=55.6/84.2 gap=22 disk=981/633 send_p99=1807 PASS 104s steal=30s

zipf@25000x25 tps=25032 ms=9.1/25.8/63.2 lag=33.2/57.6 gap=11 disk=609/577 send_p99=2.2 PASS 103s steal=141s
zipf@20000x25 tps=20011 ms=4.5/9.7/27.1 lag=20.3/49.3 gap=5 disk=509/490 send_p99=0.1 PASS 69s steal=13s
zipf@25000x25 tps=24993 ms=4.5/8.0/23.3 lag=20.3/47.9 gap=8 disk=625/609 send_p99=0.1 PASS 77s steal=2s
zipf@20000x25 tps=19991 ms=4.2/6.4/20.6 lag=19.4/48.7 gap=5 disk=511/492 send_p99=0.1 PASS 69s steal=2s
uniform@25000x25 tps=25000 ms=4.6/9.8/23.4 lag=21.1/44.7 gap=6 disk=634/613 send_p99=0.1 PASS 78s steal=9s
zipf@60000x5 tps=57804 ms=19.4/206/253 lag=44.8/68.9 gap=16 disk=1275/1036 send_p99=180 PASS 45s steal=17s

# --shared-cluster
zipf@20000x5 tps=19901 ms=4.9/8.9/13.9 lag=21.3/50.2 gap=5 disk=531/508 send_p99=0.1 PASS 57s steal=10s
zipf@10000x5 tps=9922 ms=3.7/5.0/8.5 lag=19.5/49.3 gap=4 disk=248/240 send_p99=0.1 PASS 14s
one-client@0 tps=309 ms=3.2/3.9/6.3 lag=20.5/49.9 gap=6 disk=35/35 send_p99=0.0 PASS 9s

# --baseline-binary, built from bbbd096
baseline:zipf@0x4 tps=50857 ms=19.4/34.6/78.6 lag=17.1/48.4 gap=6 disk=1692/1665 send_p99=0.6 PASS 52s steal=2s
zipf@0x4 tps=55182 ms=15.8/58.1/128 lag=57.1/81.7 gap=27 disk=1194/624 send_p99=1.3 PASS 62s steal=33s
baseline:zipf@30000x5 tps=29948 ms=9.2/15.7/29.7 lag=9.8/35.4 gap=8 disk=1050/1003 send_p99=2.3 PASS 35s steal=46s
zipf@30000x5 tps=29886 ms=7.0/18.8/50.4 lag=30.9/55.5 gap=7 disk=718/691 send_p99=0.3 PASS 44s steal=15s
baseline:zipf@0x4 tps=47680 ms=20.5/39.0/74.5 lag=22.6/45.5 gap=6 disk=1601/1586 send_p99=0.8 PASS 30s steal=4s
zipf@0x4 tps=68738 ms=14.1/27.7/59.6 lag=28.0/49.6 gap=11 disk=1555/1478 send_p99=0.9 PASS 54s steal=2s
baseline:zipf@30000x5 tps=30006 ms=9.0/19.1/38.8 lag=12.3/35.8 gap=10 disk=1054/1016 send_p99=1.2 PASS 36s steal=7s
zipf@30000x5 tps=30061 ms=10.8/28.1/56.3 lag=34.3/60.3 gap=15 disk=715/713 send_p99=3.2 PASS 46s steal=27s
baseline:zipf@0x4 tps=45588 ms=21.6/38.8/70.7 lag=23.1/44.1 gap=6 disk=1510/1480 send_p99=0.9 PASS 31s steal=9s
zipf@0x4 tps=68005 ms=14.3/27.8/45.0 lag=32.8/54.3 gap=7 disk=1476/1356 send_p99=1.0 PASS 49s steal=3s
baseline:zipf@30000x5 tps=30040 ms=9.7/22.2/41.2 lag=12.6/37.4 gap=5 disk=1055/1008 send_p99=2.7 PASS 38s steal=5s
zipf@30000x5 tps=30068 ms=5.2/8.5/13.5 lag=20.8/49.0 gap=3 disk=738/724 send_p99=0.1 PASS 44s steal=17s
```

In the run at 40,000/s, each second's median of the p99 per 100 ms was 6 to 10 ms until the disk was throttled after 17 s.

## Commit 7948c74

Another fresh machine of the same kind.

```text
# --series
storage-killed@60000 tps=51344 ms=2392/2862/2913 gap=286 disk=904/609 refused=777 full_s=4.3 end_p99=2616 PASS 94s steal=27s
storage-paused@60000 tps=46140 ms=2274/2444/2456 gap=910 disk=869/147 refused=10496 full_s=2.8 end_p99=2383 PASS 49s steal=9s
site-paused@60000 tps=42223 ms=2477/2658/2718 gap=1197 disk=810/337 full_s=5.5 end_p99=2712 PASS 48s steal=3s
site-cut@60000 tps=48763 ms=2178/2362/2397 gap=1206 disk=917/425 refused=795 full_s=2.9 end_p99=2245 PASS 52s steal=4s
switchover@60000 tps=54829 ms=805/929/975 gap=128 disk=1333/1245 refused=4049 full_s=2.0 end_p99=951 PASS 37s steal=5s
link-late@60000 tps=59985 ms=10.5/28.9/48.3 lag=28.6/49.9 gap=16 disk=1437/1418 each_p99=29.4/28.9/28.5/28.5 PASS 54s steal=2s
instance-killed@60000 tps=62372 ms=381/659/691 lag=34.8/59.5 gap=246 disk=1467/1276 full_s=0.3 end_p99=344 PASS 33s steal=2s
applier-killed@60000 tps=56695 ms=578/862/896 lag=36.4/243 gap=285 disk=1339/735 full_s=0.7 end_p99=599 PASS 33s steal=2s
unsent-to-b-killed@60000 tps=62249 ms=2401/2784/2812 lag=2106/2155 gap=365 disk=1370/784 refused=21 full_s=0.5 end_p99=2688 unsent_ms=2023 PASS 35s steal=1s
unsent-to-c-killed@60000 tps=58250 ms=524/636/671 lag=51.1/2136 gap=284 disk=1424/1214 full_s=0.5 end_p99=554 unsent_ms=2032 PASS 33s steal=2s
instance-paused@60000 tps=51286 ms=710/809/4104 lag=39.6/65.0 gap=671 disk=1255/607 full_s=0.8 end_p99=816 PASS 33s
receiver-killed@60000 tps=62678 ms=63.0/221/242 lag=686/68.2 gap=63 disk=1322/1142 full_s=0.2 end_p99=39.8 PASS 32s steal=4s
receiver-paused@60000 tps=55690 ms=958/1067/1141 lag=1399/96.7 gap=645 disk=1140/607 full_s=0.9 end_p99=1024 PASS 32s
standby-lost@60000 tps=35776 gap=4243 disk=825/4 refused=270232 full_s=5.4 end_p99=134 answer_ms=1532/1833 PASS 37s steal=2s
link-late@30000 tps=30019 ms=4.8/8.1/28.3 lag=21.5/48.8 gap=17 disk=750/731 each_p99=8.2/8.3/7.9/7.9 PASS 50s steal=3s
zipf@20000x25 tps=20025 ms=4.4/6.4/10.6 lag=20.1/48.0 gap=3 disk=510/489 send_p99=0.1 PASS 70s

# --postgresql-directory, with 18.6 from conda-forge
postgresql:one-client@0 tps=313 ms=3.2/3.8/4.2 lag=0.0/18.3 gap=4 disk=16/16 send_p99=0.0 PASS 26s
postgresql:zipf@500 tps=504 ms=3.3/5.5/9.1 lag=0.0/18.6 gap=19 disk=20/20 send_p99=0.3 PASS 14s
postgresql:zipf@1000 tps=1003 ms=3.5/6.5/13.4 lag=0.0/18.4 gap=10 disk=34/34 send_p99=0.4 PASS 14s
postgresql:zipf@0 tps=2307 ms=4.2/1963/5243 lag=0.0/20.4 gap=4 disk=60/54 attempts=2 send_p99=0.4 PASS 14s
postgresql:uniform@15000 tps=14954 ms=5.4/10.4/25.2 lag=0.0/19.5 gap=5 disk=226/225 send_p99=0.4 PASS 14s
postgresql:uniform@0 tps=19787 ms=11.9/28.4/106 lag=23.6/34.1 gap=9 disk=282/271 send_p99=2.6 PASS 15s steal=8s
postgresql:interactive@0 tps=2139 ms=4.8/2081/4886 lag=0.0/19.1 gap=4 disk=56/52 send_p99=0.4 PASS 15s
postgresql:tpcb@0 tps=11957 ms=15.2/102/372 clients=256 retried=0 failed=0 init_s=14 PASS 35s steal=2s
postgresql:apply-4000@0x5 apply_tps=117944 mb_s=530 backlog_mb=477 seconds=0.90 primary_tps=21179 PASS 15s
postgresql:apply-100@0x5 apply_tps=141311 mb_s=87 backlog_mb=64 seconds=0.74 primary_tps=20914 PASS 14s steal=2s

apply-4000@0x6 apply_tps=260429 mb_s=975 backlog_mb=831 seconds=0.85 primary_tps=36834 PASS 56s steal=29s
apply-100@0x6 apply_tps=1308045 mb_s=791 backlog_mb=348 seconds=0.44 primary_tps=95788 PASS 23s
apply-100-workers-1@0x4 apply_tps=874585 mb_s=545 backlog_mb=215 seconds=0.40 primary_tps=86146 PASS 21s
apply-100-workers-2@0x4 ERROR OperationalError: connection failed: FATAL: the instance is starting, fenced or not yet up to date 8s
apply-100-workers-8@0x4 apply_tps=1045227 mb_s=645 backlog_mb=244 seconds=0.38 primary_tps=98597 PASS 19s

# --shared-cluster --duration 4 --warmup 2
interactive@0 tps=2735 ms=3.9/896/912 lag=20.9/49.4 gap=39 disk=113/100 send_p99=0.1 PASS 45s
zipf@30000 tps=30156 ms=9.8/25.1/75.8 lag=34.6/57.5 gap=10 disk=716/700 send_p99=1.0 PASS 14s steal=12s
uuid-keys@30000 tps=29856 ms=6.4/14.8/31.2 lag=27.6/50.5 gap=9 disk=772/768 send_p99=0.2 PASS 15s steal=7s
text-keys@30000 tps=30070 ms=9.0/20.3/61.8 lag=29.5/55.0 gap=8 disk=770/756 send_p99=0.4 PASS 14s steal=11s
composite-keys@30000 tps=29951 ms=6.0/17.1/38.8 lag=29.2/52.9 gap=7 disk=723/694 send_p99=0.2 PASS 14s steal=6s
increasing-keys@30000 tps=30091 ms=9.3/42.6/57.6 lag=33.8/59.4 gap=8 disk=739/732 send_p99=0.8 PASS 13s steal=8s
hot-account@30000 tps=30051 ms=6.0/38.5/46.9 lag=32.2/55.9 gap=6 disk=639/637 send_p99=0.6 PASS 14s steal=7s
moving-hot-set@30000 tps=30133 ms=8.8/41.9/52.9 lag=35.1/59.6 gap=7 disk=725/705 send_p99=0.7 PASS 14s steal=9s
lookups@30000 tps=30009 ms=6.8/20.8/43.4 lag=27.2/54.2 gap=12 disk=722/719 lookup_ms=6.9/22.6 send_p99=4.0 PASS 13s steal=7s
simple-protocol@30000 tps=29748 ms=4.7/6.8/12.0 lag=19.7/48.1 gap=3 disk=716/706 send_p99=0.1 PASS 15s
batch-inserts@30000 tps=29926 ms=4.6/30.0/143 lag=31.2/64.4 gap=17 disk=748/743 batches=4x10000 batch_ms=80.9/160 PASS 14s
purges@30000 tps=30049 ms=5.4/256/301 lag=232/253 gap=133 disk=741/690 batches=4x100000 batch_ms=152/315 PASS 18s
copy@30000 tps=25648 ms=381/826/986 lag=381/410 gap=185 disk=736/688 batches=4x100000 batch_ms=472/872 PASS 15s
standby-scans@30000 tps=30022 ms=4.7/7.9/11.4 lag=21.1/48.8 gap=2 disk=724/722 scans=3/1 scan_ms=1676/4296 cancelled=0 PASS 14s
small-messages@0 tps=103723 ms=9.5/16.6/22.8 lag=21.5/49.8 gap=1 disk=339/318 send_p99=0.6 PASS 12s
bursts@20000x8 tps=29914 ms=5.3/13.8/26.8 lag=22.2/48.2 gap=5 disk=736/481 send_p99=0.2 peak=59594 PASS 19s

# --connections 1200 --warmup 3
tpcb@0 tps=23035 ms=42.2/166/2038 clients=1200 retried=12 failed=0 init_s=13 PASS 42s

# --warmup 3
data-1x@30000 tps=29867 ms=32.6/237/274 gap=236 disk=160/148 refused=29 full_s=0.3 rss_mib=329/182 data_mib=359 PASS 29s
data-10x@30000 tps=22308 ms=1032/1296/1344 gap=1268 disk=552/531 refused=253 full_s=1.4 rss_mib=508/297 data_mib=3238 PASS 87s steal=3s
```

`apply-100-workers-2` ended 8 s after its start, when an instance of the new cluster refused the suite's connection. We did not
find out which instance or why, and did not repeat the case. The time allowed ended during `4000-connections`, so it, `small-cache`,
`apply-small-cache` and the instance counts did not run.

## On the development machine

It is of the same kind. Commit `8bb734d`, with nothing else running; 36,484,390 payments, none dropped or refused:

```text
sustained@60000 tps=60189 ms=7.7/4238/4475 lag=41.0/66.6 gap=34 disk=1479/986 min_tps=35463 disk_gb=17 rss_mib=4533/1052>4542/1052 PASS 664s steal=209s
```

| Run | Result |
|---|---|
| `small-cache@0`, nothing else running | 26,795/s, lag 5.4 s, PASS |
| `small-cache@0`, beside builds | 23,907/s, lag 6.1 s; **the verification query timed out** (57P03) because apply was behind |
| Closed loops of 4 s at `e3ca0b0`, beside builds | `text-keys` 40,280/s, `increasing-keys` 48,395, `uuid-keys` 53,469, `simple-protocol` 58,897, `small-messages` 87,813, `hot-account` 34,145, `moving-hot-set` 35,901 |
| tpcb-like by plain pgbench, 6 s, not verified | 34,600/s on 1,000 clients |
| `zipf@35000x25`, before the applier's memory was prefaulted | p99 15.5 ms |

## Commit 3dd034c

`SUITE CASE`, with `--accounts 1000000 --warmup 4` except for `data-10x` and `apply-small-cache`.

```
4000-connections@0x3 tps=66766 ms=74.8/108/191 lag=33.2/50.0 gap=4 disk=1482/1448 send_p99=1.3 rss_mib=1449/545 data_mib=1389 PASS 37s steal=2s
instances-1@0x3 tps=51253 ms=19.0/29.9/36.1 lag=22.6/44.1 gap=7 disk=1072/996 send_p99=0.5 PASS 24s
instances-2@0x3 tps=57839 ms=17.1/30.1/53.9 lag=33.4/51.3 gap=10 disk=1193/1134 send_p99=0.8 PASS 30s steal=5s
instances-4@0x3 tps=57897 ms=16.7/30.8/71.3 lag=34.2/56.8 gap=5 disk=1200/1109 send_p99=1.5 PASS 28s steal=9s
instances-8@0x3 tps=43890 ms=21.8/48.8/80.0 lag=45.7/72.7 gap=35 disk=941/939 send_p99=2.3 PASS 30s steal=3s
data-10x@30000 tps=12717 ms=2464/2607/2680 gap=2273 disk=505/465 refused=155 full_s=never rss_mib=699/179 data_mib=3268 PASS 79s steal=9s
apply-small-cache@0 apply_tps=12447 mb_s=49 backlog_mb=483 seconds=9.88 primary_tps=24384 PASS 62s
apply-100-workers-2@0x4 apply_tps=1641936 mb_s=1018 backlog_mb=221 seconds=0.22 primary_tps=89011 PASS 16s steal=2s
```

In `data-10x`, site b logged its write lease 29 ms after the promotion began, so the gap is elsewhere; an apply backlog is a guess. Site a also began
a new epoch about 10 s before the fault, which we did not explain.
