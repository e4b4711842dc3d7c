# Bug 3.3: nested NULLIF was planned in exponential time

| | |
|---|---|
| Found by | The SQL and stress testers, both models |
| Symptom | 19 levels evicted an instance, and 24 levels got 54000 |
| Cause | NULLIF, BETWEEN, IN and the simple CASE bound their operand once per use |
| Fix | An operand whose copies would exceed 4 KiB is bound and evaluated once. Smaller ones are still copied, which keeps key conditions and the inference of parameter types |
| Tests | `PlanningLimitsTest.NestedConstructsDoNotRepeatTheirOperand`. `QueryParserTest.LimitsSize` had expected the 54000, and now reaches that limit in another way |
| Cost | None |
