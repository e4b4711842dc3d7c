# Leads about copies and page SCNs

Testers, all models, suspected these from reading, and a model followed them up.

| Lead | Result |
|---|---|
| A restarted seed keeps its set of skipped pages | Confirmed, also without a restart. A damaged free page that was reused and damaged again during the export became a hole in a live table. The seed now checks those pages again for the checkpoint at which it begins. `test_seed_copies_no_hole_for_a_damaged_page_that_is_reused_after_its_check` |
| A seed may skip a damaged page of a running large transaction | Confirmed for the check, which ignored parts below the checkpoint's SCN. It now covers all redo from the checkpoint's starts, so a rolled-back part blocks the copy until the checkpoint releases it. `RefusesToSkipAPageOfAPartBelowTheCheckpoint` |
| A crash between the two copies of a log record leaves one | Confirmed: one flipped bit then made every page unreadable. Recovery now writes the second copy. `RecoveryWritesTheSecondCopyOfTheLastLogRecord` |
| A deleted automatic export may be written again after a restart | No bug, from reading. That happens while the site retains the void redo, and adds no transaction. Not writing it could lose the last copy |
| `discard-page-scns` also erases recorded skipped changes | Unchanged. The file exists to accept the last copy unchecked, and an incomplete index cannot show whether such a mark is current. The runbook names the case |
