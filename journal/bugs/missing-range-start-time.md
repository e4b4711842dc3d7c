# A missing range of an export started at the time of its end

**Found by** the export tester, a model.

**Symptom.** For a large transaction whose parts were recycled, `rejoin` printed the same time for both ends of the missing range, which had begun 55 s earlier.

**Cause.** `export_dropped_tail` used the time of the final record for the start too. That record holds only the SCN of the first part.

**Fix.** A start without a time is printed as `time unknown`. That also replaces the year 1970 in an export of all retained transactions.

**Test.** `ReportsNoStartTimeForRecycledParts` fails without it.
