# 5.17: a possible loss that was none, and SCN ranges out of order

**Found by** a model that reviewed which limits had entered the documents after a failing run. Neither is changed.

**A possible loss.** After `failover --to a --sites-off c`, `history` says that commits may be lost. Take two runs. In one, c was simply off. In the other, c was promoted while a and b were off,
acknowledged a commit, and was switched off. Sites a and b, etcd and the command see the same bytes in both, so they must give the same report, and "no loss" is false in the second. The same holds for a missing
standby and an old primary disk. No fix is possible at the promotion.

The report could be withdrawn later, once every site has followed the epoch and dropped nothing. That was rejected: a site that was off has restarted, so it may have returned with an old disk, and
the withdrawal would then hide a real loss that had been reported correctly. `rejoin` already tells the operator what each returning site held.

**SCN ranges.** Promote c while a and b are off, then a while b and c are off; and do the same in the other order. Each target sees the same state in both runs, except for its wall clock. A rule without that clock
therefore gives each site the same distribution of ranges in both, and cannot always put the later one higher. A rule with it makes an order of commits depend on a clock, for which the project assumes nothing, and
[exceeds 2^53](../decisions/record-order-and-evidence.md#scn-ranges). Where a promotion does know of the other branch, its range is higher. Since [1.8](1.8-uninformed-third-site.md) that includes branches which only the command can see.
