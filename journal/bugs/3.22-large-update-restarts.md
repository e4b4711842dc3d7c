# 3.22: a large UPDATE restarted without limit beside FOR UPDATE

Found by the transactions tester, a model.

- **Symptom.** An UPDATE of 200,000 rows never finished while other clients kept reserving rows.
- **Cause.** After each grant the writer ran the program again, and it met new reservations. Only the session applies the limit of 5 s, and it never got an answer.
- **Fix.** A grant answers the session if the program is sliced, or first waited more than 1 s ago.
- **Test.** `test_large_update_commits_although_some_row_is_always_reserved`.
- **Cost.** None. After 5 s the UPDATE ignores reservations, as documented, and their holders can get 40001.
