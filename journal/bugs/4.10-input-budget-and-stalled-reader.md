# 4.10: small messages exhausted the budget for large ones; a stalled client was closed late

Found by the clients tester, a model.

- **Symptom.** The ninth batch of 8 KB messages got FATAL 53200. A client that read nothing was closed after 120 s.
- **Cause.** The input that a rewind needs was charged as a large message. The send at the deadline filled a little space that had caused no event, which restarted the timeout.
- **Fix.** Retained input and lookahead count towards the memory of transactions; if that is exhausted, the input is released. A blocked send is repeated every second.
- **Tests.** `ConnectionTest.SmallMessagesDoNotUseTheLimitForLargeOnes` and `ClientSocketTest.FillsSpaceThatCausesNoEventLongBeforeTheStallTimeout`. Each fails with its fix reverted.
- **Cost.** One system call per second for each blocked client.
