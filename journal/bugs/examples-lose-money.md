# The example clients lost money

| | |
|---|---|
| Symptom | A payment to an unknown account debited the payer and printed `paid` |
| Cause | An `UPDATE` of no row is not an error, and the clients ignored its row count. Their own test paid between accounts that did not exist |
| Same kind | A different payment with a used identifier printed `paid` and moved nothing. The Java client stopped silently, with exit status 0, at the first field that was not an integer, and joined a short line with the next one |
| Fix | Both check the row counts, compare a repeated payment with the stored one, and read whole lines. A rejected line is named, changes nothing, and makes the exit status 1 |
| Test | `test_examples_reject_invalid_payments_without_a_change` |
