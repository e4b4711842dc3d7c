# A full disk refused DROP CONSTRAINT

| | |
|---|---|
| Found by | A lead of a tester, a model |
| Symptom | The index of a UNIQUE constraint could not be dropped to free space |
| Cause | Every ALTER TABLE counted as needing space |
| Fix | One that only drops constraints is admitted like DROP INDEX |
| Test | `ProgramSubmissionTest.DropConstraintIsAdmittedOnAFullDiskOnlyWithoutOtherCommands` |
| Cost | Dropping a CHECK is admitted too, although it only rewrites a catalog row |
