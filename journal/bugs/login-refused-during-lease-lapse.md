# A primary refused logins during an etcd election

**Found by** CI: `test_16_absent_standby_is_sacrificed_past_retention` got 57P03 for a connection to a.1 just after the loss of site c.

**Symptom.** While etcd elected a leader, open sessions only paused, but new connections failed with "the instance is starting, fenced or not yet up to date".
With the leader on c, one of three kills of that site refused 13 logins; with the leader on b, none did. The logs of the CI run were not kept, so its leader is not known.
That cluster had needed 21 s instead of 1 s to start its load, and one timeout of etcd moves the leader from b to c.

**Cause.** Statements wait for an expired lease until `kOutageTimeout`. The admission of a login checked the lease once.

**Fix.** `Engine::Access::expects_lease_renewal` holds for the same period, and a login waits while it does. It does not hold on an instance that has released its lease, knows of a promotion
or reaches no other site, because the wait would delay a client's attempt at the new primary. Health checks are unchanged.
Scenario 16 also waits until the leader is on b, since it asserts that the loss of c causes no error.

**Rejected.** Admitting the login without the lease would give `target_session_attrs=read-write` a session on a deposed primary.

**Regression.** The first version accepted a poll of any age. A tester of the fixes, a model, paused and isolated the primary, which then held logins until 2.4 s after the fault.
A poll now counts for 1.5 s.

**Tests.** `test_login_waits_for_an_expired_write_lease_until_the_outage_timeout` fails with the previous program. `LoginWaitsWhileALeaseRenewalIsExpected`,
`LoginsWaitForAnExpiredLeaseUntilTheOutageTimeout` and `IsolatedPrimaryRefusesLoginsWithoutWaiting` check the rules.

**Cost.** If the lease does not return, a login in the first 1.5 s of the lapse gets its refusal only at the end of that time. An isolated instance needs 1 to 1.5 s to detect the isolation,
so it can hold a login for about 0.5 s.

**Takeover time.** An unconditional wait of 1.5 s had delayed a multi-host client's first commit on the new primary to 2.5 s. This conditional one does not. In seven isolations of the primary, libpq clients that tried a.1 or a.2
first committed on b after 1.45 to 1.58 s, and one that used only b after 1.45 to 1.61 s. The data was in memory.
