# Open: too small a lag after a clock step and an old disk

**Found by** the simulator: seed 5200767 with `--site-d`, the only failure of 5,000 new seeds. 7980d831 fails it too.

**Symptom.** The clocks of site a's instances ran 286 days ahead for 0.15 s. Site b became the primary, and a's storage restarted with an old disk. While a caught up as a standby, 1.7 s after the correction,
`status` reported a lag for SCN 5096 that implied it had SCN 5528. No read returned wrong rows.

**Cause.** Not traced. That redo is dated ahead, so the lag should have been unknown. The same time decides `max_standby_lag`, by reading. No fix was attempted, and it was not shown on real processes.

**Test.** `FormerPrimaryReportsItsLagAfterAClockStepAndAnOldDisk` is an expected failure. A change of the protocol can make its seed draw other faults.
