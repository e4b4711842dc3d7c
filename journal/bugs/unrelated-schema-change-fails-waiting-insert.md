# An unrelated schema change failed an `INSERT` that waited for a unique key

**Found by** a tester of the clients, a model. Inside a block, the statement got 40001 although no result had changed and no lock was lost. Release 0.7.0 does the same.

**Cause.** After the wait the statement runs again on a new snapshot. It failed if that had any other version of the catalog.

**Fix.** It is planned again, like a statement that has waited for a row. It still gets 40001 if the new plan has other columns, another definition of its table, or needs locks or inputs that the running statement has not prepared.

**Cost.** One more plan after such a change.

**Test.** `RepeatedInsertSurvivesAnUnrelatedSchemaChange`.
