# Two answers named a primary that was being replaced

| Found by | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| A model's independent test of 0.7.0 | On an open connection, an isolated old primary answered `pg_is_in_recovery()` with false, so a pool kept it | A statement without a table checks no lease | Without a lease, that function, `in_hot_standby` and `transaction_read_only` wait or fail like a read | `RoleQueriesFailOnAPrimaryWithoutALease` |
| A model, from a lead | `switchover --to a` and `failover --to a` reported success, and an interrupted switchover to `b` then completed | The commands looked only for a role change to their own target | They fail and name the pending one | `CommandThatNamesThePrimaryFailsDuringASwitchover` |

Waiting for the pending change and switching back was rejected: `failover --accept-data-loss` would then depose a site that the operator had not seen as the primary.
