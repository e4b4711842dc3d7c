# A record that took 30 s to read stopped apply

**Found by** the stress tester, a model, with 350 MB over a link of 10 MiB/s.

**Cause.** A frame is one response, and each retry started at its first byte with the same timeout.

**Fix.** For every reader of frames, the timeout now counts only periods in which no byte arrives. The applier also doubles it after each expiry, which covers a slow disk. The timeout of an append
grows with its size.

**Tests.** `RedoFeedTest` covers the doubling. The slow link was checked only with the reproduction.

**Cost.** A connection that dies within a frame is noticed up to one timeout later.
