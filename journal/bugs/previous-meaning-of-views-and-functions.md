# Functions, views and domains of 0.7.0 changed their meaning

**Found by** a model's test of the upgrade, as the open rest of [upgrade-changes-stored-definitions.md](upgrade-changes-stored-definitions.md). The domain, the variable and the alias were found by a model during this fix.

| Effect | Cause | Fix |
|---|---|---|
| `substring(x, '1', '4')` returned NULL in a function, so a domain's check with it accepted every value. Views and tables got 0A000 | The literals became a pattern and an escape | A definition without the mark gets integers for them, also in the catalog, so it keeps its meaning in a dump |
| A function read the element instead of an outer `value`, or failed on a variable of that name or on `record.alias`. A view did the same with `WITH ORDINALITY`, `ROWS FROM` or `SELECT *`, or if an outer column had the name of the alias | The earlier fix guessed at single column references, and only in views | The whole statement is bound with the column names of each release. If only one binds, that is its meaning. If both bind and reference other columns, it gets 0A000 |
| Such a view made `pg_attribute` fail | The error had the type of the element | The view has the types of 0.7.0, and raises its error from `OFFSET` |
| An index or check with a `jsonb` subscript admitted rows that the displayed text refuses, and a restore changed it | It means `->`, but was shown as a subscript | The catalog shows `->` |
| A function with a `regclass` variable was accepted before the finalization, although 0.7.0 stores the number of an assigned OID in it | The list of new forms had no declarations | It is refused |

**Rejected.** Giving every unmarked definition the meaning of 0.7.0 needs no second binding, but earlier builds of 0.8.0 stored functions without a mark. For quoted positions that risk is accepted: a number as a pattern, with a digit as its escape, has no use.

**Open.** The catalog cannot spell out the column names in a function's body, which is bound only when it runs. A check or generated column of a partitioned table keeps its subscript in the catalog [if the releases may be mixed](user-schema-held-cursors-and-dumped-checks.md), because `ATTACH PARTITION` has accepted equal texts of both releases, and a restore must attach them again.

**Cost.** An unmarked statement with `jsonb_array_elements` in `FROM` is bound up to three times per plan. Functions get a `Since<7>` mark, which is stored only if the body names one of the two functions.

**Tests.** `test_definitions_without_a_mark_have_the_previous_meaning_or_fail`, and with the program of 0.7.0 `test_views_keep_their_meaning_or_fail`, `test_functions_keep_their_meaning_or_fail` and `test_catalog_shows_the_meaning_of_stored_expressions`.
