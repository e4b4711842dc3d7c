# Interleaved transactions against a serial model

Earlier histories checked committed transactions, so they missed wrong results in those that fail or never write. `tests/sql/test_interleaved_transactions.py`
requires after every response that one committed state explains all results of the transaction, and at a commit with a write that the current state does.

Each fix was undone alone in a temporary build, and the test ran once with its 128 seeds, in about 20 s on a busy machine.

| Undone fix | Failed seeds |
|---|---|
| [2.1](../bugs/2.1-read-only-after-preview.md) | 4 |
| [2.2](../bugs/2.2-outdated-description.md) | 4 |
| [2.3](../bugs/2.3-own-write-around-truncate.md) | 3. Not examined: whether these need a TRUNCATE or only an omitted row count |
| [2.4](../bugs/2.4-reads-above-current-scn.md) | 29 |
| None | 0 of 400 |

The first generator chose among all statements and missed 2.2. One that favored a single key missed 2.3. Each seed now uses one of three sets of statements.
A seed fixes the requests only up to the first outcome that depends on timing, such as an expired reservation.
