# The program of a dead origin committed after its client's next read

| | |
|---|---|
| Found by | The commit tester, a model, as the rest of [bug 1.6](1.6-commit-after-origin-died.md) |
| Symptom | A client loses its instance and looks up the primary key on another one. The row is absent, and appears afterwards |
| Cause | Only writes waited for a probe of all members. A read did not notice that a member was dead, whose programs could still run and whose last records were not announced |
| Fix | Short reads wait for the probe too, and a snapshot on the primary takes its minimum SCN only after one. A dead member cannot answer, so the read waits for the next membership. That cancels the programs and raises the clock above their records |
| Tests | `PaymentOfADeadOriginDoesNotCommitAfterASnapshotHasMissedIt` and `PaymentOfADeadOriginDoesNotCommitAfterAShortReadHasMissedIt` failed without the fix |
| Cost | Each transaction that reads on the primary starts with a round trip between the instances; concurrent ones share it. In single runs on an idle database and an overloaded machine, a cached lookup took 235 instead of 25 µs, and 64 clients made 25,000 instead of 31,000 per second. While an instance is silent, new reads wait for its eviction, and fail after 10 s. Open transactions and standbys are unaffected |

No cheaper fix exists. The client sees the death at once, and a survivor that exchanges no message after the read arrives cannot tell that run from one in which the origin is alive and idle.

A read still cannot resolve a timeout or a broken connection, because the COMMIT may be in the network, where no instance knows of it. The manual has therefore always told clients to send the transaction again.
