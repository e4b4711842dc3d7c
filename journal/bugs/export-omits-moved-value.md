# An export omitted a value that had moved to another column

| | |
|---|---|
| Found by | The operator tester, a model |
| Symptom | After `SET previous_message = message, message = 'returned'` on a value in overflow pages, an export and `redo dump` listed `previous_message` in `omitted_columns`, as if it were unchanged |
| Cause | The new column took over the overflow pages of the old one, so the record did not have their bytes |
| Fix | Such a value is kept only in its own column and under its own key, and otherwise copied |
| Test | `DecoderShowsAnOverflowValueThatMovedToAnotherColumn`, `DecoderShowsTheOverflowValuesOfARowWithANewKey` |
| Cost | That assignment reads and writes the value. Redo of earlier releases still lacks it |

The first fix missed an UPDATE of the primary key, whose `insert` lacked the values. The tester of the fixes, a model, found that.
