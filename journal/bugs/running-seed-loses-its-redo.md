# A running seed lost its redo to the retention limit

**Found by** a model's test with 9 GB per site: `seed --discard-data` erased its target and failed at 60%, although the manual exempts a running command from `redo_retention`.

**Cause.** The command gave up its own hold as soon as the coordinator had one for the seed, and that one is subject to the limit. A test required this, so the code and the manual had each been written on purpose.

**Fix.** The command keeps its hold until the site has caught up. It still yields to lack of space. My first fix kept it only for the copy: the redo was then recycled before the site had received it, and the command waited in vain.

**Cost.** A slow seed can use the primary's disk down to its headroom.

**Tests.** `RetentionLimitDoesNotApplyToARunningSeed`. `SeedFailsBeforeTheEndOfItsCopyOnceItsRedoIsRecycled` keeps its assertions, but a nearly full disk now causes the recycling.
