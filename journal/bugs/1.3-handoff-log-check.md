# The handoff log bypassed the check of the previous SCN

**Found by** the storage tester, a model. A standby stopped at a change of an outdated page. Its next applier applied that change, and served a state that never existed.

**Cause.** Any logged change was allowed on any newer page, because it might be a combination of several. Reading found two more ways: the log dropped a page's earlier changes at a
format, although they might be unchecked, and it took a change of an older version for a harmless gap.

**Fix.** The log names the oldest SCN of a combined change, and only versions from there on are accepted. It keeps the chain before a format, and discards itself at a change of an
older version. An applier that stops invalidates the log, so its successor stops at once instead of at the next merge.

**Tests.** `OutdatedPageTest`.

**Cost.** Up to twice the log memory for a page that is both changed and formatted, and one new notification.
