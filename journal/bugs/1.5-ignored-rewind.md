# 1.5: a pending rewind was ignored

Found by the clients tester, a model.

- **Symptom.** If the responses of a postponed commit ended within 6 bytes of 64 MiB, the next pipelined query committed twice. If that query was a COPY, the
  instance read before its input buffer and died.
- **Cause.** The step that parses a Query message rewound the group, and `run_query` ran the statements without checking for that.
- **Fix.** `run_query` and `report_error` check for a pending rewind. As a second barrier, a step that begins during a rewind, or an input position outside
  the buffer, ends the session with XX000 before anything is logged or read.
- **Test.** `AtomicityTest.QueryRunsOnceIfItsParseStepRewindsTheGroup`.
- **Cost.** None.
