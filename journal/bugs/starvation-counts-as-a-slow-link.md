# A lack of CPU time counted as a slow link

**Found by** `test_cpu_starvation_causes_no_eviction_or_failover`, in one run of `.ci/run` on a busy machine. A healthy instance was evicted because "its link to another member has failed".

**Cause.** Since [the fix for slow links](slow-link-between-instances.md), an answer counts only before the second later round of probes. A starved loop runs one round in each time slice, and
each such round counted as 0.2 s of silence. So three slices with late answers failed the link. This comes from reading; the probes of a real eviction were not traced.

**Fix.** A round that starts over 50 ms late makes no answer late, and no round counts as more than one probe interval of silence.

**Test.** `InstanceProberTest.RareTimeSlicesAreNoLinkFailure` fails without it. Its first form, with pauses but no delayed message, passed on the old code.

**Measured.** The primary shared one core with 45 to 90 busy loops, for 4 s at a time. Such evictions occurred in 4 of 125 periods before the fix, and in none of 180 after it, with 45 to 60 loops.
From 55 loops on, an instance sometimes misses its membership lease: in 3 of 50 periods before, and 2 of 120 after.

**Cost.** A starved instance needs five rounds instead of three to report a link that has really failed.
