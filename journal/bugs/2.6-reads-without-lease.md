# 2.6: a deposed primary answered open transactions

Found by the transactions tester, a model.

- **Symptom.** Seconds after the new primary had committed, the isolated old one answered a repeated SELECT and a `COMMIT` without a write.
- **Cause.** `confirm_reads` returned early unless a page had been fetched since its last call. Previewed rows and such a `COMMIT` never checked the lease.
- **Fix.** The early return is deleted, and the other two paths call `confirm_lease`.
- **Test.** `IsolationTest.RepeatedReadAndCommitRequireLease`.
- **Cost.** One mutex acquisition per statement. During a lapse of the lease these statements wait like other reads, and can get 57P03.
