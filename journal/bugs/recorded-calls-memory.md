# Recorded session calls took memory outside every budget

**Found by** the transaction tester, a model, in [the fix that records them](4.5-session-calls-40001.md).

**Symptom.** 100 suspended portals with 400 `set_config` calls each grew an instance by 1.6 GiB.

**Cause.** Each execution kept up to 16 MiB of calls, and only the encoded copy of a logged statement was charged.

**Fix.** The calls count towards the session's memory.

**Test.** `SessionMemoryTest.RecordedCallsOfOpenPortalsAreCharged` fails without it. **Cost.** None.
