# Routine procedures did not do what the operator asked

A model's independent tests of 0.7.0 found these.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `stop "$SITE"` with an unset variable stopped all sites | An empty value looked like an absent one, as it did for `--sync-standby` and `--site` | Every option and argument of every command refuses an empty value | `test_command_changes_nothing` |
| The manual's rolling restart left the standby list as `b,c`, so after the next failover commits waited for the distant site for good | `--sync-standby` replaces the list, and no step restored it | The restart and the upgrade use `maintenance begin` and `end`, which keep the list and the mode | `test_rolling_restart` |
| `maintenance end` succeeded for an asynchronous site that was cut off | It accepted a barrier from before the maintenance | It waits for the backlog of every site | `MaintenanceEndsOnlyWhenAnAsynchronousSiteHasCaughtUp` |
