# After `discard-page-scns`, later losses stayed undetected

**Found by** the upgrade tester, a model. A data file later lost its end, and a seed copied the holes over an intact table.

**Cause.** A page got a new entry only at its next write, and without one it matches a hole.

**Fix.** Storage records the SCN of each stored page before it serves, and removes the request file afterwards.

**Test.** `DiscardRecordsTheStoredPagesAgain`.

**Cost.** That start reads all data files. On a disk without space for the entries, storage logs the first page that has none and starts.
