# New-user trials

## Version 0.1.0

A model followed the README as an unprivileged user, in a clean clone of commit `5ce9afb`, on 2 cores and without ccache. The Debian
packages were already installed, so their installation was not tried. Other work loaded the machine (load average 18 to 58), so the
times are approximate. Each is one run. Ports and the cluster's directory differed from the defaults.

| Step | Time | Result |
|---|---|---|
| `scripts/demo`: the build | 10 min | No warning |
| `scripts/demo`: the run | 67 s | Takeover in 765 ms at 240 payments/s; none lost; `verify` passed |
| `scripts/test`: unit tests, after the demo's build | 7 min, of which 83 s ran tests | 23 of 23 programs passed |
| `scripts/test`: mutations | 5 min, of which 18 s ran tests | Passed |
| `scripts/test`: process tests | | **Not run** |
| `dev up` | 11 s | |
| `bench --rate 5000` | 46 s | Verified, but **overloaded:** 3,393/s, p99 5.2 s, 14,350 payments dropped |
| `bench --rate 1000` | 12 s | 1,002/s, p99 128 ms, none dropped |
| psql, pgbench (tpcb-like and `workloads/payment.pgbench`), `examples/payment_client.py`, `status`, `/primary`, `/metrics` | Under 4 s each | Worked |
| The runbook "Lost primary storage", then `switchover --to a` | 11 s | Worked; all 71,800 payments were present |
| Regenerating `format-1.tar.xz`; `tests/compatibility` | 22 s; 6 s | Passed |

### What failed or surprised

- The README's example offered 5,000 payments/s, which 2 cores cannot carry. It now offers 1,000. The report ended with
  `result: passed` in spite of dropped payments; it now says that the rate was not met.
- `last_commit_scn()` was NULL after an `UPDATE` that changed no value. `docs/clients.md` now says when it is NULL.
- psql's `\dt` fails with `JOIN is not supported`, which does not name the missing `pg_catalog`.
- `history`, run at once after a failover, printed `opened after -`. That is fixed.
- The demo's latency was higher than that of `bench --rate 1000`: a mean of 127 to 246 ms in the seconds before its fault. The cause
  was not examined.

## Version 0.2.0

A model repeated the README's first screen as the user `nobody`, in a clean clone of commit `ffe08c1`, on 2 cores, with the default ports
and an empty ccache. The packages were already installed. Another cluster ran on the same cores (load average up to 69), so the
latencies are no benchmark. Each figure is one run.

**The build was not completed.** The later steps used a copy of a binary from another checkout of that commit, and `scripts/demo`
without its call of `scripts/build`.

| Step | Time | Result |
|---|---|---|
| `scripts/demo`: the build | Stopped after 6 min | About a third of 261 steps, in 10 min of CPU time; no warning |
| `scripts/demo`: the run | 54 s | Takeover in 689 ms at 240 payments/s; none lost; `verify` passed |
| `scripts/test` | | **Not run** |
| `dev up` | 14 s | |
| `bench --rate 1000` | 29 s | 997/s, p99 155 ms, none dropped |
| psql on site b, `status`, `dev down` | Under 1 s each | Worked; the standby had all 14,821 payments |
| The stop and start order of [Upgrading](../../docs/maintenance.md#upgrading), with `dev stop` and `dev start` and one binary | 8 s | No failover; site a opened in epoch 2 with all payments; `verify` passed |
| `tests/compatibility`, run directly with pytest | 11 s | 2 of 2 passed |

### What failed or surprised

- By extrapolation the build needs 15 to 17 minutes on these 2 cores. The README said about 10 and now says 10 to 20.
- The demo's report said `the offered rate of 240 payments/s was NOT MET: 241 payments/s committed`, because the intended failover
  refused 18 payments. The demo's exit status was 0.
- Under load, one `status` showed site c with a published SCN above its watermark, probably because they are sampled at different times.
- The demo's mean latency was 106 to 167 ms before its fault and 43 to 77 ms after the recovery, with site a gone. The cause was not examined.

## Version 0.3.0

A model followed the README as the user `nobody`, in a clean clone of commit `739164c`, on 2 cores, with an empty ccache. The packages were already
installed. The machine's other cores and its disk were busy, so the times are no benchmark. Each is one run.

| Step | Time | Result |
|---|---|---|
| `scripts/demo`, with its build | 14 min | Takeover in 877 ms at 240 payments/s; none lost; `verify` passed |
| `scripts/test unit` | 10 min | 23 of 23 programs passed |
| `scripts/test mutations` | 10 min | Passed |
| The process tests, run with pytest in 12 parts at once, each on 2 cores | 84 min in sum | **320 of 321 passed**; see [two-cores.md](two-cores.md#the-process-suite-at-739164c) |
| `dev up`, beside those 12 parts | 47 s | |
| `bench --rate 1000`, the same | 24 s | Verified and none dropped, but only 808/s |
| psql on site b, `status`, `dev down` | | Worked; the standby had all 14,972 payments |
