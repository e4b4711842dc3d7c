# New-user trial

A model followed the README as an unprivileged user, in a clean clone of commit `5ce9afb`, on 2 cores and without ccache. The Debian
packages were already installed, so their installation was not tried. Other work loaded the machine (load average 18 to 58), so the
times are approximate. Each is one run. Ports and the cluster's directory differed from the defaults.

| Step | Time | Result |
|---|---|---|
| `scripts/demo`: the build | 10 min | No warning |
| `scripts/demo`: the run | 67 s | Takeover in 765 ms at 240 payments/s; none lost; `verify` passed |
| `scripts/test`: unit tests, after the demo's build | 7 min, of which 83 s ran tests | 23 of 23 programs passed |
| `scripts/test`: mutations | 5 min, of which 18 s ran tests | Passed |
| `scripts/test`: process tests | | **Not run:** the trial's time ended at their start |
| `dev up` | 11 s | |
| `bench --rate 5000` | 46 s | Verified, but **overloaded:** 3,393/s, p99 5.2 s, 14,350 payments dropped |
| `bench --rate 1000` | 12 s | 1,002/s, p99 128 ms, none dropped |
| psql, pgbench (tpcb-like and `workloads/payment.pgbench`), `examples/payment_client.py`, `status`, `/primary`, `/metrics` | Under 4 s each | Worked |
| The runbook "Lost primary storage", then `switchover --to a` | 11 s | Worked; all 71,800 payments were present |
| Regenerating `format-1.tar.xz`; `tests/compatibility` | 22 s; 6 s | Passed |

## What failed or surprised

- The README's example offered 5,000 payments/s, which 2 cores cannot carry. It now offers 1,000. The report ends with
  `result: passed` in spite of dropped payments, because that line judges only correctness.
- `last_commit_scn()` was NULL after an `UPDATE` that changed no value. `docs/clients.md` now says when it is NULL.
- psql's `\dt` fails with `JOIN is not supported`, which does not name the missing `pg_catalog`.
- `history`, run at once after a failover, printed `opened after -`.
- The demo's latency was higher than that of `bench --rate 1000`: a mean of 127 to 246 ms in the seconds before its fault. The cause
  was not examined.
