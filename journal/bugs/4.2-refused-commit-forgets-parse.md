# 4.2: a refused commit forgot a valid Parse

Found by the clients tester, a model.

- **Symptom.** After one refused `executemany`, every retry of psycopg got 26000.
- **Cause.** The commit's error answers the first message of the round, so the session undid its Parse. psycopg caches a name before the response.
- **Fix.** The statement stays, and is planned again at its first use, because no program has confirmed its parameter types. A client that follows the protocol considers it
  absent, so a Parse of that name replaces it instead of giving 42P05. The same holds for a name whose Close was undone.
- **Rejected.** Sending the responses up to the first Execute keeps only the first Parse of a transaction, and none of the later transactions of a group.
- **Test.** `RetryTest.StatementsOfRefusedCommitCanBeBoundOrParsedAgain`.
- **Cost.** None.
- **Follow-up.** The protocol tester, a model, found that a name which the round closed and redefined ran its old SQL. Such a name is now removed
  (`NameThatRefusedCommitHasRedefinedIsRemoved`).
