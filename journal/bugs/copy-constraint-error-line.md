# A constraint error of COPY named the wrong line

Found by the transaction tester, a model.

- **Symptom.** After a quoted line break in CSV, the error named the line of an earlier row.
- **Cause.** The executor computed the line from the row count.
- **Fix.** Each CSV row carries its line number, in batches and in precomputed blocks. It is empty before the first quoted line break.
- **Test.** `ConstraintErrorCountsQuotedLineBreaks`.
- **Cost.** One short byte string per CSV row in the transaction program, and none in redo. Not measured.
