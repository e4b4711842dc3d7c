# "Failover ready" with hanging page writes

**Found by** a review of the status reports; see [status-reports.md](../decisions/status-reports.md).

**Cause.** The probe read only the first page.

**Fix.** It also reads a changing second page, and fails once a page read or a batch of writes has been unfinished for 5 s. An I/O error already ends storage. A disk that would
hang only on a write that nobody has issued yet is noticed at that write.

**Tests.** `DataFileProbeTest`.

**Mistake.** The first version never stored a read's start time, so any concurrent read failed the probe. Its test also passed with the limit disabled, which revealed that.

**Cost.** One more page read per probe.
