# A lease expired while its renewal waited for a cut-off coordinator

| | |
|---|---|
| Found by | The simulator, in 2 of 120 seeds of one scenario |
| Symptom | The coordinator could not reach the store. After one late answer of the store, another instance lost its write lease |
| Cause | The latency of a renewal includes 250 ms of waiting for the coordinator, so the store counted as slow. The next renewal then waited 650 ms before it went to the store directly |
| Fix | The wait stays at 250 ms if the last response came from a direct request |
| Test | `LeasesOutlastACoordinatorThatCannotReachTheStore` failed in seed 6 without the fix |
| Cost | A slow store gets one more copy of a renewal whenever a direct one has overtaken the combined one |
