# Reads of one large value deposed the primary

**Found by** the stress tester, a model. Cancelled or concurrent reads of a 16 MiB value took storage to 8 GiB and stalled its page loop.

**Cause.** Reads were limited by count only, in the fetcher and in storage.

**Fix.** Fetches of one large value share a read, and each instance has a limit on the bytes in flight. Storage copies at most 64 MiB of values at a time, in separate events.

**Tests.** `FetchesOfOneLargeValueShareOneMessage` and `LimitsTheLargeValuesInFlight`.

**Cost.** A fetch that queues for 5 s behind other large values fails with 57P03.
