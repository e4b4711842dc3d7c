# A name whose first lookup failed stayed unresolved

**Found by** a tester, a model, from reading.

**Symptom.** A standby that started while the name server was down had no address for the hosts that it first uses as the primary. Its takeover needed the name server.

**Cause.** Only a use of a host started a lookup.

**Fix.** A lookup that leaves a host without addresses is repeated every second.

**Test.** `RepeatsAFailedFirstLookupWithoutAFurtherCall` fails without it.

**Cost.** One lookup per second and one sleeping thread for each configured name that has never resolved.
