# A large transaction whose parts expired in every run never ended

**Found by** the model that fixed [the export of waiting transactions](waiting-transaction-parts.md), by reading.

**Cause.** A run whose records are too far apart rolls back and runs again, and nothing limited those runs.

**Fix.** After two such runs the transaction writes no parts, so nothing can expire.

**Test.** `TransactionWhosePartsExpireInEachRunCommitsWithoutParts`.

**Cost.** That transaction has one large frame, behind which other commits wait, and gets 54000 if it exceeds the limit of a record.
