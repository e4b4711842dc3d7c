# Bug 3.5: SET statements and zone names blocked a session thread

| | |
|---|---|
| Found by | The clients and SQL testers, both models |
| Symptom | 99,000 SET statements blocked the other sessions of a thread for 34 s. 60,000 parameters with a zone name ignored `statement_timeout` |
| Cause | Only the execution of a plan yielded. Each zone name listed directories |
| Fix | Every step of a session yields after its time slice and has a meter, which Bind, COPY and planning use. The file of a known zone is remembered. A second long query now waits for the helper thread instead of parsing on the session thread |
| Tests | `test_statement_timeout_ends_the_conversion_of_parameters` failed without the fix |
| Cost | One clock read per message. `statement_timeout` now also covers parsing and Bind, as in PostgreSQL |
