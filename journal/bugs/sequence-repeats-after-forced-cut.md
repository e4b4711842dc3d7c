# Sequence values repeated in copies of a promoted database, and after the loss of etcd

A model's independent test of 0.7.0 found both.

## A restore after a forced promotion

A forced cut kept rows and dropped the reservation of their keys. The promoted database was safe, because its next reservation jumps to the share of its branch. But a restore began a new root branch at the
stored value, and `last_value`, which `pg_dump` copies, was that value too.

| Option | Why not |
|---|---|
| Each transaction depends on the reservations of its values | It adds a vector to the payment path, and misses a value that is taken on one instance and inserted on another, or inserted from an export |
| Cut at the watermark whenever commits were unprotected | It drops more acknowledged commits, and misses the export too |
| A background transaction makes the jump after the promotion | A backup can precede it, and a restore can target an earlier SCN |
| **Whoever reads the state applies the branch** | Chosen |

A restored database keeps the tag of the original, which is half of its identifier, and its branch if a forced promotion precedes the target. `last_value` is the value before the branch's next one.

**Cost.** A restore no longer divides the remaining range anew; `setval` does. A database and its restores differ in 32 random bits of their identifiers instead of 63.

## A new etcd cluster

Generations are unique because etcd issues none twice. After the runbook "Destroyed city", a new cluster continued from the record of the surviving site, and issued the lost city's generations again.

A site that was promoted without etcd and then finds it empty now marks the last generation as unknown. The next three forced promotions extend the path of the branch, which needs no store. After those, etcd
skips 1,024 generations, because a path holds only 16 promotions. So a repetition needs over 1,024 forced promotions in the lost city that the survivor has missed.

**Cost.** Each of those three gets 1/16 of the previous share, and later ones are too small for `integer`.

A model's lead was true by reading too: a site that was promoted without etcd and lost its disk before another site noticed got the same branch at its next promotion. An epoch that begins while a site is empty now takes a new generation.

## Gaps of these fixes

A model's test of the fixes found three.

| Gap | Fix | Limit |
|---|---|---|
| If the new etcd was founded before the promotion, the standby wrote its outdated record into it without the mark, and a value repeated | A forced promotion sets the mark too, if one site is empty and another is empty or unreachable. A mark by the standby that fills the store would fork the record, and shrink the shares after a mere loss of etcd | The same two failures with an intact etcd also shrink the shares. If no empty site is reachable, the store itself shows that it is new: whoever fills it writes the epoch under a second key, which forks nothing |
| A restore to an SCN between two forced promotions took the branch of the later one, so small sequences failed with 2200H | The record has only its newest branch. If all promotions used etcd and the generation equals their count, promotion n had generation n, and the restore takes that | **Open:** other histories keep the newest branch. The slot is derived from today's sites, so adding or removing a site that sorts before the promoted one can give 2200H until a `setval` |
| Each epoch with an empty site uses up a generation, so six switchovers left 26 `smallint` values instead of 720 | A switchover uses none. A promotion without etcd needs the other sites to be off, so their next epoch begins by a restart or a failover. One that names a site in `--sites-off` now uses one too, because that site may return empty | If the operator's statement was false, a switchover no longer protects by chance. **Open:** failovers and restarts beside an empty site, for which the record would have to show that the site has stayed empty |

`ForcedPromotionAfterTheLossOfTwoSitesDistrustsTheGenerationsOfTheStore` and `RestoreTakesTheBranchOfItsTargetOnlyIfTheHistoryDeterminesIt` cover the first two fixes, `SwitchoverBesideAnEmptySiteUsesNoGeneration` and `RestartWithoutASiteDoesNotRepeatTheBranchOfItsUnnoticedPromotion` the third.

The new etcd was also run on real processes: `c` was paused during two forced failovers, all etcd members were founded anew, and `c` and then a seeded `a` were forced. `nextval` repeated 1,895,825,408 before the fix, and not after it.

**Tests.** `SiteThatLostItsDiskDoesNotRepeatTheBranchOfAnUnnoticedPromotion`, `test_copies_of_a_promoted_database_skip_the_values_of_lost_commits`, `RestoreKeepsTheBranchOfAForcedPromotionThatPrecedesItsTarget` and `NewStoreIssuesNoGenerationOfTheLostOne`.
