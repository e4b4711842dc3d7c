# Measurements of 0.4.0

These are all results behind [docs/performance.md](../docs/performance.md), in the order of execution. [benchmarks/README.md](../benchmarks/README.md) explains the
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
