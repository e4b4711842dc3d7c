# Other statements saw only one definition of a table with a pending change

| | |
|---|---|
| Found by | A model's independent test of 0.7.0 |
| Symptom | Beside an online change, the parent dropped a column, so a cascade deleted other rows. Keys were validated with orphans: one that replaced a key of its name, and one whose orphan changed its primary key. A pending `ON DELETE CASCADE` refused a valid delete. `setval` left a change pending forever |
| Cause | Changes of other tables read the pending definition only, and a new key the current one only. A pending key was matched by name, and checked only when its own columns changed. Storing a table erased the progress of a change that it kept |
| Fix | A statement whose effect depends on the outcome throws one marked 55P03, and the session repeats an implicit transaction of one round trip until the change has ended. A pending key is matched by its whole definition, and every update checks it. The progress stays, and `ALTER TABLE` aborts a change that has lost it |
| Rejected | Aborting the change from a `DELETE`: a write would change the catalog, and a steady stream of deletes would starve the change |
| Test | `PendingKeyTest`, `IndexTest.ChangeOfAUsedObjectKeepsThePendingChange`, `test_a_statement_waits_for_the_change_that_decides_its_effect` |
| Cost | While a key is pending, each update of its table looks up the parent row. Inside `BEGIN`, such a statement gets 55P03 instead of waiting |
