# Descriptions and the undo log of a round had no memory budget

| | |
|---|---|
| Found by | The clients tester, a model |
| Symptom | Without a Sync, 3 MiB of Describe messages on 32 connections took 2.5 GiB, and 60 MiB of Parse messages took 1.5 GiB. Nothing limited the sum over all connections |
| Cause | A round was charged only for its input and its rows |
| Fix | All unsent output counts towards the 1 GiB of results. The undo logs of statements and portals, the lists of results, and held output beyond that 1 GiB count towards the 5 GiB of transactions. Past a budget, the round sends its responses |
| Test | `DescriptionsWithoutBudgetAreSentBeforeSync`, `HeldDescriptionsWithoutBudgetAreSentBeforeSync`, `UndoLogAndUnsentFetchesAreCharged` |
| Failed attempt | Charging twice the capacity of each vector. The query tester, a model, then got 53200 with 10 concurrent batches of 530,000 statements. `UnusedCapacityOfARoundIsNotCharged` fails with that estimate |
| Cost | The budgets are exhausted sooner, and a round that has sent responses can get 40001. The 60 MiB of Parse messages still take 1.5 GiB, now within the budget of 5 GiB. Fewer very large batches fit into it at once before one gets 53200 |
