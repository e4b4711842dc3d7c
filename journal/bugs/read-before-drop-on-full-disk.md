# A read kept DROP TABLE from a full disk

| | |
|---|---|
| Found by | A tester, a model |
| Symptom | On a full disk, a catalog query and DROP TABLE in one transaction were refused |
| Cause | Every statement had to free space |
| Fix | Reads no longer count |
| Test | `ProgramSubmissionTest.OnlyAnotherWriteKeepsATruncationFromAFullDisk` |
| Cost | The results of such a read, at most 64 MiB, can enter a receipt on the full disk |
