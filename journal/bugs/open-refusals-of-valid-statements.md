# Open: valid statements that get an error

Testers, which are models, found these late. None commits wrong data. The causes are from reading the code, and no fix was built.

| Symptom | Cause | What a fix needs | Test |
|---|---|---|---|
| The mode that `SET CONSTRAINTS` gave to a key applies to a later key of that name, if `DO` dropped the first | The session removes a mode by the names in the text of a schema change, which a `DO` block does not show | Modes that name the identity of a key, which changes the format of a program | `test_open_difference` |
| The 20th enum label at one position gets 54000 | A label's position is a 32-bit number between those of its neighbors, and rows store it | Another stored format, or a rewrite of the rows | `test_open_difference` |
| On a site with 0.7.0, `ON CONFLICT ((body['0']))` gets 42P10 for an index that 0.8.0 created before the finalization | The index is stored as `jsonb_extract_path`, and 0.7.0 binds the clause as `->` | Storing `->` would bring back the wrong entries for arrays. Refusing the index until the finalization would refuse more valid statements than fail now | `test_previous_release_infers_a_new_index_on_a_subscript` |
