# A backup succeeded from sites that had missed a promotion

**Found by** the storage tester, a model: after a promotion with `--sites-off`, a backup in the returned city exited with 0 without the new primary's commits.

**Cause.** It accepted the stored protection term of a restarted standby, which may have missed a promotion or have an old disk.

**Fix.** The standby counts only if it has been verified since its storage started.

**Test.** `RestartedStandbyConfirmsNothing`.

**Cost.** A backup from a restarted standby exits with 1 while no primary is open.
