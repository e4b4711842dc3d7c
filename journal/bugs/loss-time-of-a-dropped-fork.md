# Two errors in loss reports

**Found by** the takeover tester, a model, as leads. Both reproduced in unit tests.

| | The time | The file |
|---|---|---|
| Symptom | Two sites were promoted with a false `--sites-off`. The second one's report had a time after commits of the first, which were dropped | `history` named a file of kept commits that no site had written |
| Cause | The second target had followed the old primary meanwhile. Superseding a fork extended the report only to the target's own earlier epochs | A later forced promotion shortened an exact cut in one stream, which made it look partly kept |
| Fix | The time is at most the start of the fork's first epoch, or the time of a report in it that may cover a third branch | An epoch whose cut a later forced promotion reaches names no file, because that promotion's file covers the range |
| Test | `ReportedLossTimePrecedesTheCommitsOfASupersededFork` | `ShortenedCutNamesNoKeptFile` |

**Cost.** A report whose time was moved says "may be lost". Its SCN is unchanged. The two times come from the wall clocks of different sites.
