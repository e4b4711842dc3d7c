# Logged values of variables were outside every limit

**Found by** the tester of the latest fixes, a model.

**Symptom.** 5,800 statements that each read a `search_path` of 1 MB took 5.8 GiB in one transaction.

**Cause.** A statement logs the session's answers for its repetition, and their size counted as a constant. Short reads also never charged the budget of the instance.

**Fix.** Their real size counts, and every statement charges the budget.

**Test.** `SessionMemoryTest.LoggedVariablesAreCharged` fails without it. **Cost.** None.
