# etcd took settings from the launcher's environment

**Found by** a tester, a model: with `ETCD_NAME` exported, the member exited after the launcher's checks had passed.

**Cause.** etcd reads an `ETCD_*` variable for each flag, but only after it has handled `--version`, which is the launcher's check.

**Fix.** Both calls get an environment without those variables, and the launcher logs their names. `ETCD_UNSUPPORTED_ARCH` passes, because it sets no flag and etcd 3.4 needs it on ARM.

**Rejected.** An empty environment would also drop `TZ`, `GOMAXPROCS` and resolver options. A refusal would stop members in containers, where such variables can be set for another service.

**Test.** `test_etcd_gets_no_settings_from_the_environment`.
