# A full page SCN log refused page writes on a full disk

**Found by** a review of the page SCN index; see [lost-page-writes.md](../decisions/lost-page-writes.md).

**Cause.** The merge of the log needs new blocks of the sparse table.

**Fix.** The merge takes them from the [reserve file](3.13-no-space-returns.md), whose size covers the SCNs of about 32 GiB of new pages.

**Tests.** `FullPageScnLogDoesNotRefuseWritesOfExistingPages`.

**Cost.** None beyond that file.
