# The recipe for a mistaken UPDATE erased later payments

**Found by** the operations reviewer, a model: writing back the rows that the mistake had changed left 500 of 500 balances wrong, because payments had changed them since.

**Options.** Writing back only unchanged rows is safe, but skips exactly the busy accounts. Adding the difference between the old and the wrong amount commutes with payments, also with concurrent ones. It is not idempotent, so the transaction creates a marker table.

**Test.** `test_runbook_undoes_an_update_and_a_delete_and_keeps_later_payments` runs the commands of the manual.
