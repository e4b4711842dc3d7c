# Measurements of 0.5.0

These are all results behind [docs/performance.md](../../docs/performance.md) on one machine, in the order of execution. [benchmarks/README.md](../../benchmarks/README.md) explains the
figures. Each section had a fresh virtual machine with 32 AMD EPYC cores that ran nothing else. [commit-latency-by-stage.md](commit-latency-by-stage.md#complete-runs) has the runs of earlier builds.

Before each invocation, 28 busy loops ran for 1 s. If they saw more than 0.15 s of steal time, that probe was repeated after 3 s, at most 8 times on the first machine and 3 times on the others.
The run then started in any case. The probe predicted little: five runs on the first machine had 27 to 75 s of steal time directly after a quiet probe.

## Machine 1: an early build, alternating with 0.3.0 (f2b2094)

This build still gave the commit path short time slices, which were then removed. Each line is one invocation:

```sh
benchmarks/measure_costs.py results --binary old=../0.3.0/build/redoguard --disk-probe --threads CASE
```

The rates were fixed in advance: 80,000/s if 60,000/s met the limits three times, and then 70,000/s if 80,000/s did not.

```text
zipf@60000 59965/s 4.6/8.2ms lag=22.1/48.2 probe=1379/3.1 steal=0.8 cpu=16.7/298* 11.8KB 34/22/22/22% MET PASS
old:zipf@60000 60332/s 7.7/86.2ms lag=35.5/63.9 probe=659/7.4 steal=5.9 cpu=16.5/373* 23.9KB 100/0/0/0% MISSED PASS
zipf@60000 59851/s 4.6/7.3ms lag=22.2/48.5 probe=1116/4.2 steal=1.3 cpu=16.7/298* 11.7KB 34/22/22/22% MET PASS
old:zipf@60000 60010/s 9.1/20.7ms lag=33.2/60.9 probe=1740/1.5 steal=0.8 cpu=16.6/374* 23.7KB 100/0/0/0% MISSED PASS
zipf@60000 60134/s 4.9/9.0ms lag=23.3/50.6 probe=1169/4.0 steal=4.8 cpu=16.6/297* 11.8KB 34/22/22/22% MET PASS
old:zipf@60000 59986/s 12.6/57.6ms lag=40.7/77.9 probe=657/7.8 steal=14.2 cpu=16.6/368* 21.6KB 100/0/0/0% MISSED PASS
zipf@80000 70625/s 183/1340ms lag=88.3/179 probe=960/7.0 steal=70.3 cpu=11.6/221* 11.1KB 35/22/22/22% MISSED PASS
shared-cores@60000 58365/s 26.2/354ms lag=44.5/74.4 probe=882/4.8 steal=74.5 cpu=9.1/167 11.3KB 35/22/22/22% MISSED PASS
zipf@80000 79985/s 5.0/10.3ms lag=24.0/48.4 probe=673/7.0 steal=0.4 cpu=12.5/216* 11.6KB 34/22/22/22% MISSED PASS
shared-cores@60000 60080/s 5.7/9.3ms lag=21.2/48.5 probe=1529/2.7 steal=0.2 cpu=7.8/152 11.7KB 34/22/22/22% MET PASS
zipf@80000 80127/s 4.8/7.8ms lag=22.3/46.1 probe=922/5.0 steal=0.1 cpu=12.5/227* 11.6KB 34/22/22/22% MET PASS
shared-cores@60000 60062/s 5.9/12.9ms lag=22.0/49.2 probe=1333/3.0 steal=0.5 cpu=8.1/155 11.7KB 34/22/22/22% MISSED PASS
zipf@70000 74259/s 7.3/744ms lag=67.6/174 probe=1382/3.1 steal=26.8 cpu=12.7/225* 11.3KB 34/22/22/22% MISSED PASS
during-backup@60000 34001/s 1480/5409ms lag=476/667 dropped=224469 backup_mb_s=169 backup_lag_ms=4530 probe=945/6.2 steal=59.1 cpu=17.4/307* 16.4KB 35/22/21/22% MISSED PASS
zipf@70000 59114/s 20.1/1768ms lag=359/437 probe=697/11.2 steal=42.3 cpu=13.4/253* 11.2KB 35/22/22/22% MISSED PASS
backup-and-restore@0 mb=2003 backup_mb_s=628 restore_mb_s=641 probe=1508/1.6 steal=11.6 PASS
zipf@70000 67704/s 11.7/351ms lag=74.8/213 probe=953/5.3 steal=47.8 cpu=12.8/252* 11.3KB 34/22/22/22% MISSED PASS
```

## Machine 2: a later build

A comment gives the script and its options. Each line of `measure_costs.py` is one invocation. The closed loops last 5 s, so that the disk's throttling does not lower
the rate without indexes, which would overstate the ratio. `run_suite.py` shows steal time only from 1 s.

```text
# measure_costs.py results --disk-probe --rest 3
during-backup@60000 60037/s 5.2/37.9ms lag=39.2/71.2 backup_mb_s=266 backup_lag_ms=2868 probe=1436/4.3 steal=1.1 cpu=16.5/295* 16.1KB 34/22/22/22% MISSED PASS
indexes@0x5 99325/s 10.1/14.1ms lag=50.8/61.9 probe=1485/3.5 steal=0.1 cpu=10.1/207* 14.8KB 43/19/19/19% PASS
zipf@0x5 136561/s 7.2/10.4ms lag=25.8/50.7 probe=932/6.7 steal=0.1 cpu=7.3/134* 11.0KB 35/22/22/22% PASS
backup-and-restore@0 mb=2018 backup_mb_s=935 restore_mb_s=793 probe=1957/1.3 steal=0.2 PASS
during-backup@60000 44319/s 18.1/5052ms lag=152/247 dropped=27089 backup_mb_s=223 backup_lag_ms=4326 probe=1219/6.4 steal=1.4 cpu=17.2/290* 16.3KB 34/22/22/22% MISSED PASS
zipf@0x5 138268/s 7.2/9.7ms lag=26.5/48.7 probe=979/4.7 steal=0.0 cpu=7.2/132* 11.0KB 34/22/22/22% PASS
indexes@0x5 95228/s 10.5/14.5ms lag=38.8/60.2 probe=1245/3.5 steal=0.1 cpu=10.5/216* 14.9KB 43/19/19/19% PASS
backup-and-restore@0 mb=2026 backup_mb_s=754 restore_mb_s=844 probe=1781/1.4 steal=0.3 PASS
during-backup@60000 59822/s 19.4/1427ms lag=296/360 backup_mb_s=253 backup_lag_ms=2221 probe=1467/2.9 steal=6.9 cpu=13.8/256* 15.5KB 34/22/22/22% MISSED PASS
indexes@0x5 82611/s 12.0/17.1ms lag=36.6/62.2 probe=1387/3.0 steal=1.0 cpu=12.1/241* 14.9KB 43/19/19/19% PASS
zipf@0x5 127775/s 7.7/11.4ms lag=27.4/50.8 probe=920/6.0 steal=0.4 cpu=7.8/141* 10.9KB 35/22/22/22% PASS

# run_suite.py results --accounts 1000000 --warmup 3 --duration 5
storage-killed@60000 tps=59530 ms=32.8/203/269 gap=213 disk=493/451 refused=302 full_s=0.3 end_p99=40.0 PASS 28s
site-paused@60000 tps=59471 ms=310/1464/1549 gap=1435 disk=491/32 full_s=1.5 end_p99=184 PASS 24s
site-cut@60000 tps=59458 ms=354/1474/1598 gap=1464 disk=498/58 refused=354 full_s=1.6 end_p99=297 PASS 25s
switchover@60000 tps=59422 ms=4.6/52.1/110 gap=82 disk=648/627 refused=2320 full_s=0.3 end_p99=6.1 PASS 19s
instance-killed@60000 tps=59737 ms=4.4/196/235 lag=25.5/52.3 gap=216 disk=645/620 full_s=0.3 end_p99=5.5 PASS 21s
applier-killed@60000 tps=60112 ms=4.4/199/251 lag=26.3/124 gap=211 disk=651/639 full_s=0.3 end_p99=5.5 PASS 17s
link-late@60000 tps=60043 ms=4.7/8.6/24.9 lag=20.6/48.3 gap=21 disk=649/631 each_p99=9.1/8.3/8.4/8.4 PASS 21s
receiver-killed@60000 tps=60040 ms=4.5/7.7/16.4 lag=86.3/50.8 gap=9 disk=652/623 full_s=0.1 end_p99=6.0 PASS 18s

# measure_costs.py results --disk-probe
zipf@100000 91493/s 5.5/1924ms lag=52.7/180 probe=1658/1.9 steal=0.5 cpu=10.2/178* 11.4KB 34/22/22/22% MISSED PASS

# run_suite.py results --accounts 1000000 --warmup 3 --duration 5
uniform@60000 tps=60116 ms=4.6/6.1/12.3 lag=21.6/50.3 gap=6 disk=648/620 send_p99=0.1 PASS 24s
uuid-keys@60000 tps=59962 ms=4.7/6.1/9.1 lag=20.8/50.5 gap=2 disk=715/684 send_p99=0.1 PASS 18s

# measure_costs.py results --disk-probe
zipf@120000 99229/s 6.6/4764ms lag=88.9/157 probe=198/21.3 steal=0.2 cpu=8.9/159* 11.4KB 34/22/22/22% MISSED PASS
```

## Machine 3: commit 5041774

The first six runs repeat those of machine 1 without the short time slices. I expected the misses of `during-backup` to come only from the backup's writes to the shared disk.
With the backup in memory, the stalls of seconds did not occur, but the p99 stayed above 20 ms. That remainder was not profiled.

```text
# measure_costs.py results --disk-probe, and --threads for shared-cores
zipf@60000 60107/s 5.1/9.3ms lag=22.9/51.0 probe=1174/3.8 steal=6.6 cpu=16.6/281* 11.6KB 34/22/22/22% MET PASS
zipf@60000 59884/s 5.0/9.2ms lag=22.1/50.2 probe=1316/3.7 steal=4.5 cpu=16.5/282* 11.6KB 34/22/22/22% MET PASS
zipf@60000 60123/s 4.8/8.6ms lag=23.4/49.8 probe=1223/3.4 steal=3.2 cpu=16.6/280* 11.6KB 22/22/34/22% MET PASS
shared-cores@60000 59950/s 5.9/10.4ms lag=23.3/49.1 probe=1594/2.6 steal=0.9 cpu=8.1/156 11.6KB 34/22/22/22% MISSED PASS
shared-cores@60000 59978/s 5.8/10.1ms lag=22.1/48.9 probe=1416/3.0 steal=0.4 cpu=8.1/154 11.7KB 34/22/22/22% MISSED PASS
shared-cores@60000 59922/s 5.7/10.4ms lag=21.5/48.4 probe=1621/2.5 steal=0.2 cpu=7.7/150 11.7KB 34/22/22/22% MISSED PASS

# run_suite.py results --shared-cluster --warmup 2 --duration 3
beside-batches@5000 tps=5014 ms=3.6/4.9/11.8 lag=20.2/50.6 gap=3 disk=161/140 send_p99=0.1 batch_ms=9.1/21.5 PASS 17s
beside-deletes@5000 tps=5001 ms=3.6/4.8/8.6 lag=21.9/50.3 gap=5 disk=115/102 send_p99=0.1 purge_ms=5.2/10.5 PASS 14s
multi-row-inserts@0 tps=3675 ms=8.6/13.0/16.7 client=7% rows_s=551200 PASS 14s
parallel-copy@0 rows_s=950243 PASS 7s
wide-scans@0 sum_rows_s=11321609 copy_rows_s=109943 PASS 11s
status-updates@0 tps=69476 ms=3.6/4.8/8.8 client=25% redo_bytes=216 PASS 14s
primary-lookups@5000 tps=5033 ms=3.8/4.8/5.9 lag=19.6/50.7 gap=2 disk=113/110 send_p99=0.1 lookup_tps=193321 lookup_ms=0.3/0.9/4.8 lookup_client=52% PASS 11s
standby-lookups@5000 tps=4961 ms=5.8/12.5/14.4 lag=22.9/55.5 gap=4 disk=100/90 send_p99=0.1 lookup_tps=201040 lookup_ms=0.2/3.1/8.5 lookup_client=53% PASS 11s steal=2s
read-then-write@2000 tps=1968 ms=4.4/7.4/9.5 client=10% PASS 9s
pipeline@0 tps=13545 PASS 11s

# measure_costs.py results --disk-probe --rest 3 --backup-directory /dev/shm
during-backup@60000 59973/s 5.1/21.3ms lag=28.8/54.5 backup_mb_s=280 backup_lag_ms=2240 probe=1672/1.6 steal=1.2 cpu=16.6/301* 11.6KB 34/22/22/22% MISSED PASS

# run_suite.py results --shared-cluster --warmup 2 --duration 3
postgresql:beside-batches@5000 tps=4984 ms=4.0/7.4/10.4 lag=0.0/20.7 gap=6 disk=113/112 send_p99=0.7 batch_ms=16.3/23.5 PASS 17s
postgresql:beside-deletes@5000 tps=4970 ms=4.1/7.3/11.6 lag=0.0/20.4 gap=7 disk=259/248 send_p99=0.8 purge_ms=22.3/32.2 PASS 9s
postgresql:multi-row-inserts@0 tps=2335 ms=13.4/26.5/38.9 client=6% rows_s=350200 PASS 7s
postgresql:parallel-copy@0 rows_s=777600 PASS 4s
postgresql:wide-scans@0 sum_rows_s=7593223 copy_rows_s=60221 PASS 14s
postgresql:status-updates@0 tps=28920 ms=8.4/21.7/51.7 client=29% redo_bytes=215 PASS 9s
postgresql:primary-lookups@5000 tps=5030 ms=5.5/12.4/21.7 lag=0.0/20.4 gap=6 disk=96/93 send_p99=3.8 lookup_tps=201784 lookup_ms=0.2/1.6/74.3 lookup_client=70% PASS 8s steal=1s
postgresql:standby-lookups@5000 tps=5034 ms=5.4/10.7/22.5 lag=0.0/19.9 gap=10 disk=100/97 send_p99=2.6 lookup_tps=167668 lookup_ms=0.2/3.9/32.2 lookup_client=63% PASS 8s steal=3s
postgresql:read-then-write@2000 tps=2033 ms=4.5/6.2/9.8 client=14% PASS 6s
postgresql:pipeline@0 tps=308 PASS 5s

# measure_costs.py results --disk-probe --rest 3 --backup-directory /dev/shm
during-backup@60000 59994/s 5.2/25.4ms lag=33.2/60.8 backup_mb_s=281 backup_lag_ms=2095 probe=1888/1.4 steal=1.7 cpu=16.6/286* 11.6KB 34/22/22/22% MISSED PASS

# run_suite.py results --accounts 1000000 --warmup 3 --duration 5 --shared-cluster
large-copy@60000x4 tps=59829 ms=5.1/14.1/26.7 lag=26.1/51.1 gap=19 disk=902/628 batch_ms=2777 PASS 24s
large-copy-payments@60000x4 tps=60046 ms=64.4/705/2317 lag=25.2/49.7 gap=13 disk=912/598 batch_ms=3066 PASS 16s
one-client@0x3 tps=317 ms=3.1/4.1/6.9 lag=27.6/55.0 gap=7 disk=28/28 send_p99=0.0 PASS 12s

# run_suite.py results --warmup 3 --duration 5
mixed@60000 tps=60076 ms=8.4/26.7/41.4 lag=43.1/81.3 gap=18 disk=855/813 lookup_ms=8.8/46.5 send_p99=8.9 update_tps=29895 update_ms=11.7/45.9/65.2 update_client=18% batch_ms=21.1/70.3 purge_ms=14.2/32.2 scan_b_ms=1849 scan_c_ms=2390 PASS 32s steal=3s

# run_suite.py results --accounts 1000000 --warmup 3 --duration 5 --connections 3000
small-messages@0 tps=170575 ms=17.6/24.4/29.3 lag=34.8/59.7 gap=7 disk=302/293 send_p99=0.6 PASS 18s steal=2s

# measure_costs.py results --disk-probe --rest 3 --backup-directory /dev/shm
during-backup@60000 60073/s 5.6/25.7ms lag=32.6/62.9 backup_mb_s=281 backup_lag_ms=2019 probe=1714/1.5 steal=5.0 cpu=16.5/300* 11.6KB 34/22/22/22% MISSED PASS

# run_suite.py results --accounts 1000000 --warmup 3 --duration 5
tls@60000 tps=59889 ms=6.3/18.0/28.5 lag=35.5/58.5 gap=18 disk=647/615 send_p99=0.2 PASS 26s steal=2s
```

The timeout of the series interrupted `primary-reader@60000` after about 10 s, before it had a result.
