# An expression with gen_random_uuid() was evaluated twice

**Found by** the client tester, a model.

**Symptom.** Grouping by a random expression returned duplicate keys with the counts of other keys. An exhaustive `CASE` on a random operand returned NULL, and `NULLIF` could return its second argument.

**Cause.** A group kept only columns, and computed its keys again. A small operand was copied for each use.

**Fix.** A group keeps its random keys, and a random operand is always shared. The first version gave two equal keys the value of the first, which the commit tester, a model, found.

**Tests.** Both cases of `RandomExpressionTest` fail without it. **Cost.** None.
