# A changed result type was reported after BindComplete

| | |
|---|---|
| Found by | The clients tester, a model |
| Symptom | After `ADD COLUMN`, a prepared `SELECT *` got 0A000 in response to Execute. PostgreSQL fails the Bind, and postgres.js prepares the statement again only then |
| Cause | The plan is validated at Execute, because Bind opens no snapshot |
| Fix | If only its Describe is between a Bind and its Execute, and their responses are unsent, the error replaces them |
| Test | `ChangedResultTypeFailsTheBind` |
| Cost | After a Flush or another message between the two, the error still answers Execute |
