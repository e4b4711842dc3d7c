# A variable of type regclass accepted any text

| | |
|---|---|
| Found by | A model's independent test of 0.7.0 |
| Symptom | `DECLARE target regclass := name` checked nothing, so the caller of a `SECURITY DEFINER` function could put a query into `format('... %s', target)` |
| Cause | A variable takes its type from a result, and results of `regclass` are `text` |
| Fix | Each assignment runs the cast, as for a domain, and stores the resolved name. An array of such a type gets 0A000 |
| Test | `tests/sql/scripts/acting_roles.sql` |
| Cost | Each such assignment reads the system catalog. Comparing the variable with an OID still needs a cast |
