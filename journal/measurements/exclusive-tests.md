# Margins of the exclusive tests

Each test was repeated on 2 to 6 cores of a machine whose other cores were busy, with data in memory and without SCHED_BATCH. The programs had [the fix of placement](../bugs/programs-stay-on-their-former-executor.md).

| Test | Passed | Limit | Measured |
|---|---|---|---|
| Overload on one core | 32 of 32 | No eviction; a commit during the overload | 952 to 3,349 commits per second |
| The same, with 16 busy loops on that core | 12 of 12 | The same | 54 to 1,031. Before [the fix of the drain](../bugs/starvation-counts-as-slow-redo.md), 1 of 11 runs with 8 to 16 loops had an eviction |
| Overload on two cores | 30 of 30 | The same | 6,420 to 12,569 |
| CPU starvation of site a, of site b | 20 of 20 each | No eviction with 40 busy loops | None with 60 either, in 6 runs each |
| A slow etcd member, 3 round-trip times | 15 of 15 each | A commit within 2 s | At most 0.09 s |
| A login without the write lease | 15 of 15 | At least 1.5 s | 1.51 to 1.55 s. A slow machine only lengthens it |
| A slow link to storage | 15 of 15 | A gap of at most 1.5 s | 0.81 to 0.87 s |
| Long scans on standbys | 4 of 4 | Five generations within 180 s | 27 s on 6 cores, 73 s on 3. The whole test took 86 s in one run of CI |
