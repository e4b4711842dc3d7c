# name and "char" were not truncated

| | |
|---|---|
| Found by | The clients tester, a model |
| Symptom | `'abc'::"char"` gave `abc`, `65::"char"` gave `65`, and a `name` kept more than 63 bytes. So `attname = '...'` and `to_regclass` missed an object that was created with a longer name |
| Cause | Both types were converted like `text` |
| Fix | Casts, parameters and untyped operands beside a column or a cast are truncated. Casts between `"char"` and other types than strings, and non-ASCII values of it, get 0A000. An untyped operand beside another expression of these types, or in `CASE x WHEN`, is still compared as `text` |
| Test | `test_name_and_internal_char_are_truncated` |
| Cost | One function call per row for such a comparison |
