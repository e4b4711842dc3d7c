# A dump of a busy site had gaps at its end

**Found by** the history tester, a model, who saw it once.

**Symptom.** `redo dump` omitted a commit just below its last SCN. A script that continues after that SCN never sees the commit.

**Cause.** The dump read each thread to its own tail, and the tails of a running site differ.

**Fix.** It waits until every thread has reached the highest tail, and ends there. A site that is cut off or closed never gets there. Its dump still prints all that the site holds, and names the short threads.

**Test.** `test_dump_of_a_busy_site_has_no_gap_below_its_last_scn` fails without it. **Cost.** A dump starts up to 1 s later.
