# A rename in a routine lost a deferred foreign key check

| | |
|---|---|
| Found by | A model's independent test and design review of 0.7.0 |
| Symptom | A `DO` block that inserted an orphan and renamed the constraint committed it. Renaming the table gave XX001. Any `DO` block or unrelated schema change ran the checks early, and failed a valid transaction |
| Cause | A check named its key, so the checks ran before each top-level statement of a schema kind. Statements of routines bypassed that, and a check without its key was skipped |
| Fix | A check identifies its key by both trees and the columns, so it follows renames. Before every schema statement, at any depth, each check records its current outcome, which becomes final if the key or a tree is gone at the commit |
| Rejected | Running the checks before a nested schema statement: an `EXCEPTION` handler could catch the violation, or undo the parent row of a check that had already been removed |
| Test | `tests/sql/scripts/foreign_key_changes.sql` |
| Cost | Each schema statement evaluates all pending checks of its transaction again |
