# "Failover ready" with hanging page writes

**Found by** a review of the status reports; see [status-reports.md](status-reports.md).

**Cause.** The probe read only the first page.

**Fix.** It also reads a changing second page, and fails once a page read or a batch of writes has been unfinished for 5 s. An I/O error already ends storage. A disk that would
hang only on a write that nobody has issued yet is noticed at that write.

**Tests.** `DataFileProbeTest`.

**Cost.** One more page read per probe.
