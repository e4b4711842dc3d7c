# `switchover` called a serving primary closed

**Found by** the membership tester, a model. With only the target's coordinator cut off from the primary, the command said that the primary was not open, and advised a failover.

**Cause.** A missing status counted as a closed site, also in `set-protection`.

**Fix.** Both say that the primary does not answer, and `switchover` advises a failover only if `status` shows that the site is down. It still refuses at once, because waiting would delay the operator of a dead primary.

**Test.** `SwitchoverDistinguishesAnUnreachablePrimaryFromAClosedOne`, which fails without the fix.
