# Lease renewals with 700 epochs

**Found by** a model, from reading: each renewal reads the whole configuration record, which reaches 324 KB.

**Result.** No failure was reproduced, so nothing changed. A development cluster with `--instances 4` ran 702 switchovers without an error, on a machine with a load average near 100. Their mean
duration rose from 0.84 to 0.93 s. Afterwards, the longest gap of one committing client was 66 ms in 20 s, `status` said ready, and the takeover after the loss of the primary took 1.6 s.

That is one run at a light load, and no link had a bandwidth limit. The cost in bandwidth remains.
