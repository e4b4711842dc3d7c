# An alert missed dead instances, and unknown metrics were 0

**Found by** the operations tester, a model. `RedoGuardInstanceDown` was silent for a job named `redoguard-clearing`. `site_holds_all_commits` and `site_needs_seed` were 0 for an unreachable site.

**Cause.** The rule compared the job name exactly. Only the JSON report mapped an unreachable site to unknown, and only for one of the two fields.

**Fix.** The rule matches the prefix. `SiteReport::get_known_value` serves both outputs and both fields.

**Tests.** The last case of `packaging/alerts_test.yml`, and `test_health_checks_follow_the_role_and_the_lag`.

**Cost.** `needs_seed` in `status --json` can be null.
