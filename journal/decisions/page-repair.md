# Repairing a page from another site

**Problem.** One corrupt page needed a seed of its site: hours at 3 TB, during which the site cannot be promoted. Frames and values were already repaired, because they never change. A page does, and each site writes it at its own time.

| Option | Result |
|---|---|
| Fetch the version that the page SCN index names, from another site's data file | Chosen, first. It is a drop-in replacement, so the read just waits and the applier notices nothing. It fails once the others have written a newer version |
| Ask another applier for that version | Its history reaches back seconds, and a standby usually meets the page a checkpoint period after its change |
| Store a newer version, and restart apply from the checkpoint | Chosen, second. Recovery already accepts any version up to `page_scn_limit`. The restart can pause commits, so it happens at most once in 10 s |
| Let the running applier accept a newer version | No restart, but a new page state in the cache, the change buffer, the history and the handoff log. Not built |

The primary's writer reads a page before it changes it, so the primary nearly always gets the first method, and the restart mostly falls on standbys.

**Wrong guesses.** The entry in the index seemed to be the stored version. After a crash it is only a lower bound, and an applier may have read a newer page whose entry is not logged yet; `is_version_known` excludes both.
A repair also seemed safe while an applier was reading the page. But that applier keeps a page that it has received as invalid, so storage would have reported health while every transaction on it failed. Such a read now waits for the queued repair.

**Not covered.** A valid but outdated page at which apply has stopped, an incomplete page SCN index, and a site that is closed. A lagging site is repaired by the second method only once another site still has its `page_scn_limit` in its history.
`automatic_page_repair = false` keeps the tests of the seed as the fallback unchanged.
