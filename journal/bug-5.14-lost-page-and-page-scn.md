# The primary commits on an old page whose page SCN was lost too

**Open.** Found by the author of the page SCN index. The disk must drop a flushed page write and both copies of its log record, and storage must restart before the page is read.
`test_primary_serves_no_old_page_after_losing_its_page_scn` shows it, and is expected to fail.

What changed: the standbys now [stay stopped](bug-1.3-handoff-log-check.md), so their intact pages survive until the operator seeds them.

These designs were worked out on paper. None was built.

| Design | Why it is no fix yet |
|---|---|
| Another local copy, such as the log's highest SCN in the control record | It shows that entries are missing, but not which. Refusing every older page would turn 8 KiB of lost metadata into the loss of a site, and a disk that drops one more write defeats it |
| After that detection, compare each page that is read with the standby's | The standby may not have written its version yet, or be unreachable. It narrows the case, and is the best next step |
| Reply only after the standby has compared each change with its page | The only design that prevents the commit. Every commit would wait for the standby's merge and for its cold page reads, and reads on the primary would still be wrong |

The runbook still seeds the standbys from the primary, because by then each side holds an acknowledged commit that the other cannot apply. The seed exports the standby's retained redo first, which
lacks the lost commit if that was recycled.
