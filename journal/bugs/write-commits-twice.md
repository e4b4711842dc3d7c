# An UPDATE committed twice

| | |
|---|---|
| Found by | The SQL tester, a model. It is a regression of the [fix for large results](4.5-one-round-trip-40001.md), and was never released |
| Symptom | A later round of a transaction with a write, a zone name or session function, over 64 MiB of results and COMMIT applied the write twice, or got a false 23505 |
| Cause | The round discarded its rows and was rewound after it had run on the snapshot. A rewind restores neither changed pages nor the log entries of earlier rounds |
| Fix | Only a whole transaction discards rows. `rewind_round` ends the session instead of repeating any other round that has run, or one that has committed |
| Test | `OneRoundTripTest.WriteBeforeALargeResultOfALaterRoundRunsOnce` |
| Cost | None |
