# The eviction of a paused primary instance ended its transactions

| | |
|---|---|
| Found by | The copy tester, a model |
| Symptom | After a pause of 1.5 s, an open read-only transaction ended with 57P01 |
| Cause | The snapshot reader reset at every loss of a primary's membership, because storage may return with an old disk |
| Fix | It keeps its commit point while it joins again. It resets if that takes 0.65 s of its own running time, if storage fails or a loop stalls, or if the new view has another storage start, role or epoch. Otherwise the redo has only grown. The read gate is closed meanwhile, and a new snapshot waits for the clock of the new membership |
| Tests | `SnapshotOfAPrimarySurvivesTheEvictionOfItsInstance` and `OpenReadSurvivesThePauseAndEvictionOfItsInstance` failed without the fix. `RejoinAfterAStorageRestartOrARoleChangeResetsPrimaryReader` covers the other views |
| Cost | When storage dies, sessions close one refused connection later. After an eviction for a failed link they close 0.65 s later |

The first attempt reset at the first refusal to join, and failed in 5 of 8 seeds: storage refuses a resumed instance until its peers report the links as restored.

Rejected: waiting for the next view without a limit, as a standby does. Pools would keep their connections to an instance whose storage is gone, and would not find the new primary.
So an instance that storage does not answer or does not admit still closes its sessions.
