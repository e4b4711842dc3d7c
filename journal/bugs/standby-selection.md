# Commits stopped although a usable standby existed

A model's independent test of 0.7.0 found these.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a switchover from an unlisted site, its loss stopped commits although a listed site was healthy | No monitor compared an unlisted standby, and the return sampled only the first listed site, which lagged | The comparison runs then too, with 1 s for flushes so that distance alone replaces nobody. The return samples the listed sites in turn | `SecondListedSiteReplacesAnUnlistedStandby` |
| `maintenance begin` of the primary stopped commits | It chose a standby that the next primary could not reach | The plan uses the link reports of the site that will ship the redo, and otherwise changes nothing | `MaintenanceChangesNothingIfTheNextPrimaryReachesNoStandby` |
| A failover that `status` called ready selected a deposed site | Only the last primary ranked as failed | So does every site that must export first | `CurrentSiteIsPreferredToAnEarlierPrimaryThatHasNotExported` |
| A site under maintenance became the standby | It ranked like an unreachable one, and only maximum protection checked it | It ranks last, and no change of the mode may make commits wait for it | `SiteUnderMaintenanceDoesNotBecomeTheStandby` |
| The `Repair` command named a removed site, or waited for a cut-off one | It repeated the stored list, and both it and `set-protection` ignored lag | Both prefer a current site by one rule, and the line omits removed sites | `LaggingSiteIsNoCurrentCandidate` |

After a failover, an unlisted standby is still replaced only by `find_better_standby`. Running the comparison there too would let a short stall hand the role to an old primary that keeps crashing.
