# A restart or one page write forgot damage

**Found by** the storage and operations testers, both models. After a restart of storage, or the reuse of the first of two damaged pages, `status` called the standby ready
and `seed` copied nothing.

**Cause.** Known damage was in memory, with one slot for pages and one for frames.

**Fix.** Both are sets in preallocated files. The files hold only positions: a new process reads them again before it serves, so an outdated entry causes no false report.

A tester of this fix, a model, found one more kind: a page SCN mismatch was only in the applier's memory, so after a restart of that instance the standby took over. Storage now records it too.

**Tests.** `KnownDamageTest`, which also exceeds the capacity of the page set.

**Cost.** Six small files, six more durable writes per start, and a start that first reads up to 64 MiB of known damaged pages.
