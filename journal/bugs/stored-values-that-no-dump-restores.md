# Tables accepted values that their dump could not restore

**Found by** the tester of clients, a model. `COPY FROM` refused the value, so the restored table was empty.

| Value | Cause | Fix |
|---|---|---|
| An `array_agg` of over 250,000 elements | Input held all elements in a list, and so limited their number | Input and casts convert one element at a time, and limit only the size |
| A `bytea[]` with an element above 8 MiB | The hexadecimal text of an element counted as a value | The same |
| `object \|\| array` with 501 levels | The concatenation added a level without a check | 54001, as for the other constructors |

Limiting `array_agg` instead would have refused working queries, and left the stored arrays unrestorable.

**Tests.** `test_copy_accepts_every_stored_array`, `test_jsonb_concatenation_keeps_the_depth_limit`.
