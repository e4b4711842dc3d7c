# Measurements of 0.4.0

These are all results that were published with 0.4.0, in the order of execution. [benchmarks/README.md](../../benchmarks/README.md) explains the
figures. Each section had a fresh virtual machine with 32 AMD EPYC cores that ran nothing else.

## Commit 79496c9, alternating with 0.3.0 (f2b2094)

Each paragraph is one invocation with the cases that begin its lines:

```sh
benchmarks/measure_costs.py results --binary old=../0.3.0/build/redoguard --disk-probe --threads CASES
```

The third rate would have been 80,000/s if the first run at 60,000/s had met the limits. The last invocation also listed `uuid-keys`, `tls` and `primary-reader`
at 60,000/s, but the timeout of 900 s for the whole series ended it before their results.

```text
old:zipf@20000 19957/s 4.2/8.6ms lag=28.2/54.6 probe=1590/1.6 steal=4.9 cpu=50.0/1045* 24.0KB 100/0/0/0% MET PASS
zipf@60000 60046/s 6.8/15.8ms lag=22.8/49.0 probe=1325/3.2 steal=0.4 cpu=16.6/281* 12.4KB 34/22/22/22% MISSED PASS
old:zipf@60000 60124/s 7.5/54.3ms lag=32.3/59.9 probe=1696/1.4 steal=3.1 cpu=16.5/373* 23.7KB 100/0/0/0% MISSED PASS

zipf@120000 95344/s 55.7/5087ms lag=102/125 dropped=93125 probe=323/11.3 steal=14.2 cpu=9.3/172* 12.0KB 34/22/22/22% MISSED PASS
zipf@40000 39939/s 8.5/17.7ms lag=28.3/55.8 probe=1104/3.6 steal=19.5 cpu=24.3/434* 12.6KB 34/22/22/22% MISSED PASS
shared-cores@40000 40038/s 7.6/12.5ms lag=21.6/49.8 probe=1161/3.8 steal=3.2 cpu=9.5/199 12.7KB 34/22/22/22% MISSED PASS

old:zipf@20000 19985/s 4.0/8.7ms lag=27.7/53.9 probe=1668/1.6 steal=1.8 cpu=50.0/1048* 24.3KB 100/0/0/0% MET PASS
zipf@60000 59934/s 6.6/10.8ms lag=21.5/48.0 probe=1318/2.9 steal=0.6 cpu=16.7/296* 12.4KB 22/34/22/22% MISSED PASS
old:zipf@60000 60001/s 5.6/17.7ms lag=28.9/58.6 probe=680/7.1 steal=0.4 cpu=16.6/373* 23.7KB 100/0/0/0% MISSED PASS
uniform@60000 59929/s 6.7/10.5ms lag=22.1/49.9 probe=1187/3.7 steal=0.5 cpu=16.7/281* 12.5KB 34/22/22/22% MISSED PASS

zipf@120000 71223/s 14.1/5099ms lag=100/123 dropped=301935 probe=361/9.5 steal=0.5 cpu=11.2/196* 12.1KB 23/34/22/22% MISSED PASS
zipf@40000 39984/s 6.3/10.7ms lag=20.9/52.5 probe=1207/3.3 steal=1.8 cpu=24.9/437* 12.8KB 34/22/22/22% MISSED PASS
zipf@0 92330/s 9.9/38.6ms lag=41.0/69.3 probe=1163/6.0 steal=1.7 cpu=10.5/192* 12.0KB 34/22/22/22% PASS
old:zipf@0 70540/s 13.9/23.0ms lag=37.3/63.3 probe=1751/1.4 steal=0.4 cpu=14.2/320* 22.1KB 100/0/0/0% PASS

old:zipf@20000 20009/s 4.1/7.7ms lag=27.7/55.7 probe=1694/1.5 steal=0.8 cpu=49.9/1043* 24.3KB 100/0/0/0% MET PASS
zipf@60000 59972/s 7.2/14.9ms lag=23.3/50.2 probe=1113/4.1 steal=4.0 cpu=16.6/296* 12.4KB 34/22/22/22% MISSED PASS
old:zipf@60000 15427/s 5080/5168ms lag=141/186 dropped=494472 probe=848/4.6 steal=139.6 cpu=48.8/766* 24.4KB 100/0/0/0% MISSED PASS
zipf@120000 61090/s 5035/5077ms lag=94.6/171 dropped=446971 probe=281/14.2 steal=80.2 cpu=13.4/240* 12.1KB 35/22/22/22% MISSED PASS

zipf@40000 29970/s 1950/4239ms lag=68.3/136 probe=596/6.4 steal=89.0 cpu=28.3/442* 12.5KB 35/22/22/22% MISSED PASS
```

The threads of `shared-cores@40000`, in µs per payment on sites a/b/c:

```text
session-*=71.7/2.1/0.5 log=44.6/0.1/0.0 storage=10.0/8.4/4.3 durable-write=5.7/5.3/1.3 writer=11.5/0.0/0.0 apply-*=2.6/2.6/2.5 apply=2.2/2.2/1.6 etcd=1.6/2.3/1.4 storage-pages=1.3/1.3/1.4 receiver=0.2/1.9/0.9 agent=1.3/1.2/0.3 snapshot=0.4/1.6/0.3 disk=0.4/0.4/0.5 a.1/log=62% a.4/session-0=40% a.3/session-1=40% a.storage/storage=40% a.1/session-0=40% a.3/log=39% a.4/log=39% a.2/log=38% client_cores=1.73
```

## Commit 78bc272, with PostgreSQL 15.20

Each paragraph is one invocation of `benchmarks/run_suite.py results`, with the options in its comment. A line shows steal time only from 1 s.

```text
# --accounts 1000000 --warmup 3 --duration 5
storage-killed@60000 tps=59493 ms=33.9/243/362 gap=245 disk=533/488 refused=351 full_s=0.3 end_p99=46.0 PASS 32s
site-paused@60000 tps=59471 ms=390/1478/1569 gap=1409 disk=534/28 full_s=1.5 end_p99=350 PASS 23s
site-cut@60000 tps=59554 ms=476/1527/1671 gap=1466 disk=546/54 refused=394 full_s=1.6 end_p99=504 PASS 23s
switchover@60000 tps=59397 ms=6.6/64.4/187 gap=103 disk=692/673 refused=2578 full_s=0.3 end_p99=13.4 PASS 19s
link-late@60000 tps=59999 ms=6.3/10.8/30.9 lag=21.8/48.5 gap=25 disk=695/684 each_p99=11.2/10.8/10.6/10.8 PASS 17s
instance-killed@60000 tps=59830 ms=6.4/332/372 lag=24.5/51.4 gap=341 disk=685/661 full_s=0.4 end_p99=15.3 PASS 17s
applier-killed@60000 tps=60105 ms=6.6/347/385 lag=25.7/52.7 gap=350 disk=687/673 full_s=0.4 end_p99=13.9 PASS 18s
receiver-killed@60000 tps=60208 ms=7.1/28.7/42.9 lag=121/58.0 gap=28 disk=695/679 full_s=0.2 end_p99=12.6 PASS 18s steal=2s

# --accounts 1000000 --shared-cluster --warmup 3 --duration 3
idle@0 redo_kib_s=29 PASS 15s
one-client@0 tps=281 ms=3.5/4.8/6.6 lag=27.0/53.7 gap=7 disk=14/14 send_p99=0.0 PASS 13s
zipf@20000x5 tps=20045 ms=6.0/10.7/14.4 lag=21.4/51.6 gap=7 disk=267/258 send_p99=0.1 PASS 14s steal=7s
zipf@20000x5 tps=20079 ms=5.4/8.2/12.6 lag=19.6/50.8 gap=6 disk=271/266 send_p99=0.1 PASS 12s
zipf@20000x5 tps=20061 ms=5.8/9.8/23.4 lag=19.7/51.1 gap=12 disk=270/265 send_p99=0.1 PASS 14s steal=1s
small-messages@0 tps=172260 ms=5.6/9.4/13.9 lag=31.8/59.1 gap=7 disk=390/366 send_p99=0.4 PASS 13s steal=1s
backlog@60000x8 apply_tps=999969 mb_s=441 backlog_mb=212 seconds=0.48 primary_tps=60003 PASS 22s

# --shared-cluster --warmup 2 --duration 3
beside-batches@5000 tps=5036 ms=4.2/6.0/8.8 lag=19.3/51.3 gap=4 disk=161/151 send_p99=0.1 batch_ms=8.5/14.1 PASS 18s
beside-deletes@5000 tps=4934 ms=4.6/6.5/40.6 lag=19.3/51.4 gap=4 disk=111/104 send_p99=0.1 purge_ms=8.2/13.0 PASS 16s
multi-row-inserts@0 tps=3357 ms=9.1/16.3/21.7 rows_s=503600 PASS 14s
parallel-copy@0 rows_s=1017019 PASS 7s
wide-scans@0 sum_rows_s=5236446 copy_rows_s=92675 PASS 11s
status-updates@0 tps=53450 ms=4.7/6.8/11.7 redo_bytes=166 PASS 14s
primary-lookups@5000 tps=4953 ms=4.4/6.8/9.5 lag=19.1/49.6 gap=4 disk=81/73 send_p99=0.1 lookup_tps=160668 lookup_ms=0.3/1.4/7.7 PASS 11s steal=2s
standby-lookups@5000 tps=5042 ms=5.3/10.1/14.0 lag=21.0/49.8 gap=4 disk=101/87 send_p99=0.1 lookup_tps=201695 lookup_ms=0.2/2.1/7.0 PASS 11s
read-then-write@2000 tps=1974 ms=5.3/9.3/10.8 PASS 9s
pipeline@0 tps=11521 PASS 11s

# --warmup 2 --duration 3
postgresql:beside-batches@5000 tps=4998 ms=4.3/7.8/13.4 lag=0.0/20.8 gap=6 disk=110/109 send_p99=0.8 batch_ms=18.1/39.9 PASS 17s
postgresql:beside-deletes@5000 tps=4998 ms=4.3/8.3/12.6 lag=0.0/19.8 gap=5 disk=254/244 send_p99=0.9 purge_ms=23.2/34.4 PASS 10s
postgresql:multi-row-inserts@0 tps=2364 ms=13.2/25.7/36.6 rows_s=354600 PASS 7s
postgresql:parallel-copy@0 rows_s=827054 PASS 4s
postgresql:wide-scans@0 sum_rows_s=4720190 copy_rows_s=75974 PASS 13s
postgresql:status-updates@0 tps=27516 ms=9.0/22.9/49.3 redo_bytes=224 PASS 9s
postgresql:primary-lookups@5000 tps=4936 ms=5.7/12.6/19.2 lag=0.0/19.9 gap=7 disk=93/92 send_p99=4.0 lookup_tps=198537 lookup_ms=0.2/1.7/61.9 PASS 8s steal=2s
postgresql:standby-lookups@5000 tps=4982 ms=4.5/6.8/11.8 lag=0.0/18.8 gap=4 disk=104/101 send_p99=1.2 lookup_tps=151842 lookup_ms=0.2/3.9/28.5 PASS 8s
postgresql:read-then-write@2000 tps=2017 ms=4.2/5.7/7.8 PASS 6s
postgresql:pipeline@0 tps=348 PASS 4s

# --accounts 1000000 --warmup 2 --duration 3
postgresql:zipf@0 tps=2088 ms=4.0/1629/3437 lag=0.0/18.9 gap=4 disk=56/53 attempts=2 send_p99=0.4 PASS 17s

# --warmup 3 --duration 5
mixed@60000 tps=32018 ms=4406/5042/5050 lag=31.1/60.3 gap=50 disk=537/500 dropped=85196 lookup_ms=4395/5059 send_p99=5000 update_tps=29984 update_ms=11.1/34.8/82.8 batch_ms=44.1/165 purge_ms=17.3/57.8 scan_b_ms=1764 scan_c_ms=1505 PASS 42s steal=2s

# --accounts 1000000 --warmup 3 --duration 5
uuid-keys@60000 tps=59845 ms=6.8/11.7/26.8 lag=22.7/49.5 gap=10 disk=759/725 send_p99=0.1 PASS 24s
tls@60000 tps=60024 ms=8.2/12.7/21.2 lag=24.1/47.9 gap=8 disk=690/683 send_p99=0.2 PASS 21s
primary-reader@60000 tps=59904 ms=6.8/10.1/14.5 lag=22.3/48.6 gap=6 disk=688/668 send_p99=0.1 reads=311 PASS 18s
```

## Commit 428ad44, lower rates

No rate of the first series met the limits, so this one tried two lower rates. Neither met them three times. 0.3.0 did not run on this machine. Its p50 at 20,000/s
was 4.0 to 4.2 ms on the first machine, against 5.4 to 6.0 ms for this version on the other two. The cause of that difference was not profiled.

```sh
benchmarks/measure_costs.py results --disk-probe --repeat 3 zipf@20000 zipf@30000
```

```text
zipf@20000 19976/s 5.5/9.2ms lag=19.6/52.6 probe=1261/3.4 steal=2.4 cpu=49.9/868* 14.6KB 34/22/22/22% MET PASS
zipf@30000 29995/s 5.8/10.8ms lag=20.7/53.0 probe=1193/3.4 steal=2.9 cpu=33.2/579* 13.4KB 34/22/22/22% MISSED PASS
zipf@20000 19972/s 5.9/10.9ms lag=21.4/53.2 probe=1378/3.0 steal=5.6 cpu=49.5/867* 14.6KB 34/22/22/22% MISSED PASS
zipf@30000 30010/s 6.4/12.1ms lag=22.4/52.7 probe=1338/3.1 steal=7.2 cpu=32.9/577* 13.2KB 34/22/22/22% MISSED PASS
zipf@20000 20091/s 5.6/9.0ms lag=19.4/51.7 probe=1319/2.9 steal=1.9 cpu=49.6/863* 14.6KB 34/22/22/22% MET PASS
zipf@30000 30046/s 5.8/10.1ms lag=20.2/52.1 probe=1190/3.3 steal=1.9 cpu=33.2/579* 13.3KB 34/22/22/22% MISSED PASS
```
