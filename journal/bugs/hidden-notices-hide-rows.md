# `client_min_messages` hid the row of `SELECT setval`

**Symptom.** With `client_min_messages = warning`, an autocommit `SELECT setval(...)` returned the tag `SELECT 1` and no row. The notices of a function that writes were sent in spite of that setting.

**Cause.** The session assumed that all messages of a schema change are notices, and that no other statement has any. Both stopped holding when functions and `setval` were added.

**Fix.** It now removes exactly the notices from every result. `DisabledNoticesOfAFunctionAreHiddenAndItsRowsAreNot` runs the two statements that showed it.

The same reading found that a constraint violation always named the schema `public`. `test_violation_names_the_schema_of_its_table` checks that fix.
