# Exports omitted changes of functions, sequences and privileges

**Symptom.** A lost commit that had only replaced a function or revoked a privilege was exported with empty `changes`, and the rejoin then erased its only copy. A new table had no definition either.

**Cause.** Only the catalog rows of tables were annotated in redo.

**Fix.** Each statement that changes the catalog version is annotated with its text, in the one function that runs them all, and printed as `statements`. Describing each kind of object instead
would need a decoder per kind, would miss the next one, and would give the operator nothing to run again. The first step of an online change is omitted, because the change may still be aborted.

**Test.** `test_redo_dump_lists_the_statements_that_changed_the_catalog` fails with the previous program.
