# Torn pages blocked a seed, and were reported as damage

This covers 5.2 and 5.6. **Found by** the simulator. [simulation-runs.md](../measurements/simulation-runs.md#torn-pages) and [lost-page-writes.md](../decisions/lost-page-writes.md) have the causes and the fixes, which preceded this round.

These tests confirm them, and pass with the durable set of damage.

| Case | Test |
|---|---|
| A torn page on the primary blocks the seed | `TornPrimaryPageDoesNotBlockTheSeedOfTheSynchronousStandby` |
| A torn page counts as damage | `TornPageTest` |
| A damaged page SCN log makes a deleted page a lost write | `DeletedPageIsNoLostWriteAfterDamageToAnyLogBlock` |
