# Values escaped their domains, and `jsonb` subscripts had two meanings

Found by the testers of functions and of queries, both models.

| Symptom | Cause | Fix | Test in `tests/sql/scripts` |
|---|---|---|---|
| `CREATE TABLE AS` gave a column of a domain its base type | An expression has only its base type | The binder derives the domain of each result column by PostgreSQL's rules | `domain_values.sql` |
| NULL passed as an argument of a `NOT NULL` domain | The binder guessed whether a value already had the domain | It uses the derived domain | `domain_values.sql` |
| NULL passed as a result, and a call in `FROM` was not checked at all | The caller checked the result, and could not tell NULL from a missing row | The function checks each row that it returns. A first version checked at `RETURN`, where a handler of the same function caught the error, unlike in PostgreSQL | `domain_values.sql` |
| A unique index on `x['0']` admitted rows that a query finds equal | In a stored expression a subscript means `->`, on which existing index entries depend | A new definition stores `jsonb_extract_path(x, ...)` instead | `jsonb_definitions.sql` |

A field in `Expression` would have had to be reset by every coercion, so the domain belongs to the parse node. A flag for the new meaning of a subscript would have changed the stored format, and 0A000 would have made existing dumps fail to restore. A restore gives such a definition the meaning that it has in PostgreSQL.

**Cost.** A PL/pgSQL function that returns a domain runs one more nested statement per call. Not timed.
