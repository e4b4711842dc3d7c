# ADD COLUMN with large defaults took unbounded memory

| | |
|---|---|
| Found by | A lead of a tester, a model |
| Symptom | 15 defaults of 16 MB took 1.1 GB on the client's instance. 30 took 1.8 GB before they got 54000, and a statement may have 1,600 |
| Cause | The definition holds each value, and its size was checked only after the last command. A schema change also copies the definition several times |
| Fix | These values may have 32 MiB per table, which is checked after each column |
| Test | `PlanningLimitsTest.ValuesOfAddedColumnsAreLimitedBeforeTheNextIsComputed` |
| Cost | A total between 32 and 256 MiB now gets 54000. Such existing tables still work, and accept new columns without a default |
