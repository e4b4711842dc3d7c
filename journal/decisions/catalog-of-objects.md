# A catalog for more than tables

The catalog held one row per table, encoded by position. Each new field needed a format version and a converter, and nothing else could be stored. Applications
that were written for PostgreSQL stopped at their first migration: they create schemas, sequences, enums and foreign keys before their first row.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How definitions gain fields | Each aggregate follows its size, and missing fields keep their defaults (`record_codec.h`). An unknown field is an error, since it could be a constraint | Protocol buffers: a second description of each struct, and unknown fields would be ignored |
| Where other objects live | In the same tree, under keys that no table name can have, with a list of dependencies | A tree per kind: the guard pages and the catalog version would have to cover each |
| How a table finds its types and sequences | Its row holds copies, which each change of the object updates | References: the session's planner, `redo dump` and exports build a table from one row, often an old one, without a catalog |
| How `search_path` reaches every cache and instance | As a comment at the start of the statement's text | A field beside the text: five caches, the statement registry and the program format are keyed by the text |
| The value of an enum | The label and its position, so it is compared and printed without the catalog. The price is that a label cannot be renamed | An OID, which redo could not print |
| The value of `jsonb` | Canonical text. Compression and large values apply unchanged, and each operator parses its input | A binary tree, which would be faster for large documents |
| `DROP COLUMN` and a change of type | A rewrite into a new tree, in one large transaction | Hidden columns: a tree's current definition could no longer decode all its old rows in the same way |

## Functions

Each function is one line with its signature as text, and one resolver applies PostgreSQL's rules for overloads. Regular expressions use RE2. `std::regex` had
served catalog queries only with limits of 512 and 4,096 bytes, because it recurses and cannot be interrupted.

## Open

- `DROP COLUMN` blocks writes to its table while it copies the rows.
- An index on expressions enforces uniqueness, but no read uses it. A partial index is used only if the statement has its condition with the same constants.
- Exports and `redo dump` show the changes of tables, but not those of schemas, sequences and types.
