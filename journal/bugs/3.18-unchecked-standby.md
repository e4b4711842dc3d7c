# 3.18: `set-protection` accepted an empty standby while degraded

**Found by** the roles tester, a model.

**Symptom.** The empty site c replaced b as the synchronous standby, so the cluster stayed degraded after b had returned.

**Cause.** The command checked a standby only if it changed and commits would wait for it at once.

**Fix.** It checks every new standby, and the present one when maximum protection follows a state in which commits waited for none. The conditions are those of the automatic
choice, which include a gap in the redo. The dry run also fails for a lagging standby and without an etcd majority.

**Tests.** `RoleCommandsTest.UnusableStandbyIsRefusedWhileCommitsWaitForNone` and `ProtectionDryRunFailsForALaggingStandbyAndWithoutTheStore`.

**Cost.** A standby must run before it can be named under maximum performance.
