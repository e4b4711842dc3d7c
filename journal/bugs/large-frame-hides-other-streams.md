# A large frame hid the lag of the other streams

**Found by** the histories tester, a model.

**Symptom.** While one instance shipped a value of 15 MiB, another stream became late. Maximum availability degraded after 4.9 to 5.8 s instead of 1 s, and commits waited that long.

**Cause.** All streams shared one SCN that the standby had to reach, which advanced only when all had reached it. The stream with the large frame kept it old, so the others counted as current.

**Fix.** Each stream has its own `CatchUpTarget`. The tester's case now degrades after 1.1 s.

**Test.** `LargeFrameTest.OnlyALateSecondStreamCausesADegradation`.

**Failed attempts.** The first versions of the test left the route through the peer open, or sent no commit to the late stream, so no degradation was due in time.

**Cost.** A large frame that delays another stream by over 1 s now degrades the mode. With three instances, neither 15 MiB on a shared link of 6 MiB/s nor a transaction of 180 MiB did, in three runs each.
