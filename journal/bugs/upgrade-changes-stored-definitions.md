# The upgrade changed the meaning of stored definitions

**Found by** a model's test of the upgrade from 0.7.0. All three were regressions of earlier fixes, and had only a step in the changelog.

| Effect | Cause | Fix |
|---|---|---|
| A unique index on `substring(name FROM '\d{4}-(.*?)-')` accepted duplicates, and `DELETE` got XX001 | Its entries had the results of 0.7.0, and the stored text got the corrected ones | An expression without the new mark runs by both rules, and raises 0A000 with the object and the remedy for a row on which they differ. No query reads such a partial index, but `ON CONFLICT` finds it |
| `$1` of `f(OUT r, a, b)` was another parameter | The stored body does not show the numbering of its release | Without the new mark, such a function raises 0A000 when it is called, unless it has a `$n` that 0.7.0 refused |
| `substring(... SIMILAR ...)` in a table made the catalog unreadable on 0.7.0 sites | Nothing tied the accepted SQL to the cluster version | Tables, domains, views and functions refuse the new forms until the finalization |

**Rejected.** Keeping the old meaning for every unmarked definition needs no error. But the first builds of 0.8.0 stored definitions with the new meaning and without a mark, and those would have changed silently.
A check in `upgrade finalize` comes too late, because the primary runs the new rules from its own upgrade on. Comparing all rows once cannot prevent a later difference while 0.7.0 may still be promoted.

**Cost.** Only patterns that may differ run twice: those that ignore case, are not constant, or have `\x`, `\S`, a non-greedy quantifier, or alternatives or repetitions around groups, where the function returns what those decide.
The translator of 0.7.0 stays in the program. Both marks are `Since<7>` fields, which are stored only for such definitions. An unmarked definition of an early 0.8.0 build gets the same error for the rows on which the rules differ.

**Limit.** The list of new forms comes from the changes of the binder and from running the SQL scripts on both releases. It is matched on the parse tree, so a pattern that is not a literal escapes it, and `substring` with three arguments is refused unless one is evidently a number. My first list missed `USING (value)`, a frame offset in double precision and a pattern in a column, which a rollback to 0.7.0 showed. A function body can still use
a statement that fails only when 0.7.0 runs it, such as a variable of type `regclass`. Views and functions store no results, so their patterns follow the corrections, as queries do.

**A second test**, by another model, found holes and two regressions of this fix:

| Effect | Cause | Fix |
|---|---|---|
| A view silently lost rows or returned NULL | `value` of an outer query now named the column of `jsonb_array_elements`, and `substring(x, '1', '4')` became `SIMILAR` | Views have a mark too. Without it, such an expression raises 0A000 when it is evaluated, so that the catalog stays readable and the view can be replaced |
| A view made `pg_attribute` or `pg_dump` fail | `value` had become ambiguous, or `e.e` unknown, which proves that 0.7.0 created it | It keeps that meaning, and `pg_get_viewdef` spells out the former column name. `table.value` is accepted before the finalization |
| An index with `\Y` admitted duplicates | The list of changed patterns lacked it | It is compared |
| `ATTACH PARTITION` refused an equal check (regression) | Marks and subscripts were compared | Checks and generated columns are also compared as if both were new. Indexes are not, because a plan would read old entries through the new index of the parent |
| A domain refused values for ever (regression) | Its check was compared, and a used domain cannot be created again | Undone: it stores no results, so it follows the corrections |

[A later fix](previous-meaning-of-views-and-functions.md) replaced the first two, and covers functions. A repeated sequence share after the loss of etcd stays open; see docs/known-issues.md.

**Tests.** `test_views_keep_their_meaning_or_fail`, `test_definitions_from_before_the_finalization_stay_usable`, `NonBoundaryCountsAsChanged`, `test_definitions_mean_the_same_in_both_releases_or_fail`, `FunctionWithAmbiguousParameterNumbersRaisesAnError`, `PatternsThatCountAsUnchangedHaveEqualResults`, and with the program of 0.7.0 `test_stored_definitions_and_backups_do_not_change_their_meaning`.
