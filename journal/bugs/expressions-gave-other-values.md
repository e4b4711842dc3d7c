# Several expressions gave other values than PostgreSQL

**Found by** a model's independent tests of 0.7.0.

| Expression | Effect | Cause and fix |
|---|---|---|
| `format('DROP TABLE %s', oid::regclass)`, `concat`, `quote_literal`, JSON constructors | Printed the OID | Functions see a `regclass` as a `bigint`. Those that use the text form now get the name |
| `('[5, 6]'::jsonb)['1']`, `('7'::jsonb)[0]` | NULL, and 7 | A subscript was the operator `->`. It is a path of one key |
| `to_date('20241', 'YYYYMMDD')` | Was accepted | A field before another number needs all its digits |
| `RANGE 0.1 PRECEDING` over a `real` | Included one more row | The offset was rounded to `real` |
| `value` of `jsonb_array_elements(x) e` | 42703, or the column of an outer table, so a `DELETE` removed other rows | The column was named after the alias. It is `value`, and the bare alias of a scalar function is its value |
| A later item of `WITH RECURSIVE` | A table of its name was read | Items are bound in the order of their dependencies |
| The column of an inner `USING` | 100 instead of 100.00 | It comes from the side that needs no conversion |

**Not changed.** In the definition of a table a `jsonb` subscript is still `->`. A first version changed it there too, which would have invalidated the entries of an index on `x[0]` for scalars and objects.
So a query no longer uses an index on a numeric subscript unless it writes `x -> 0`.

**Test.** `tests/sql/scripts/expression_values.sql`.
