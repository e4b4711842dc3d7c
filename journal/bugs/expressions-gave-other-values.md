# Several expressions gave other values than PostgreSQL

**Found by** a model's independent tests of 0.7.0.

| Expression | Effect | Cause and fix |
|---|---|---|
| `format('DROP TABLE %s', oid::regclass)`, `concat`, `quote_literal`, JSON constructors | Printed the OID | Functions see a `regclass` as a `bigint`. Those that use the text form now get the name |
| `('[5, 6]'::jsonb)['1']`, `('7'::jsonb)[0]` | NULL, and 7 | A subscript was the operator `->`. It is a path of one key |
| `to_date('20241', 'YYYYMMDD')` | Was accepted | A field before another number needs all its digits |
| `RANGE 0.1 PRECEDING` over a `real` | Included one more row | The offset was rounded to `real` |

**Cost.** An index on a `jsonb` subscript must be built again if it has rows for which the two meanings differ: a number as the subscript of an object or a scalar, or a string as that of an array.

**Test.** `tests/sql/scripts/expression_values.sql`.
