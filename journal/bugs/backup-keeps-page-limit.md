# A base backup kept the page limit of a damaged source

| | |
|---|---|
| Found by | The operator tester, a model |
| Symptom | A base backup began on a site that had lost its data file and page SCNs, and continued on an intact one. `backup`, `--verify` and `restore` exited with 0, and the restored database had no table |
| Cause | Only the first source set `page_limit`, and that site reported one page |
| Fix | Each source that continues the copy of the pages raises the limit to its own |
| Test | `test_backup_that_began_on_a_site_without_page_files_has_all_pages` |
| Cost | A resumed base backup also copies the pages that were added meanwhile |

Rejected: refusing to begin on such a site, because that would not correct an unfinished base backup of 0.6.0.
A seed has no such bug, because it continues only from the same storage process.
