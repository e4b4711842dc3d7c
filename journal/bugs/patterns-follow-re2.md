# Patterns matched what RE2 matches

**Found by** a model's independent test of 0.7.0. `[\x4e00-\x9fa5]` rejected Chinese and accepted ASCII, also in a CHECK. `\d{4}-(.*?)-` took the longest match, `~*` folded Unicode, and
`SIMILAR TO '[[:alnum:]_]+'` accepted a period. `substring(... SIMILAR ... ESCAPE ...)` was bound as the positional form.

**Cause.** The translation copied everything that it did not know, so RE2's syntax and Perl's rules for groups applied.

**Fix.** A parser of PostgreSQL's syntax writes every character as an explicit set, and refuses the rest. RE2 finds the start of a match and its longest end. The shortest end is found by bisecting the limit of the search.
Groups are located afterwards, by PostgreSQL's rule: each part takes its preferred length among those that let the rest match. That also removes the documented difference for alternatives.

**Rejected.** Refusing mixed preferences with 0A000 would have refused everyday patterns such as `^(.*?): (\d+)`. An NFA of our own would keep groups linear, but would be a second engine beside RE2.

**Cost.** Locating groups needs up to four more compiled expressions per group, and can take quadratic time, as in PostgreSQL. It runs on a helper thread and can be cancelled. The matchers of one pattern are limited to 32 MiB.

**Tests.** `tests/sql/test_patterns.py` fails on 0.7.0 in over 50 of 900 generated statements. With 120 seeds, one of 216,000 statements differed: PostgreSQL ignores the preference of `{1,1}?` after a last group of a fixed length. The parser now does that too.

**Regressions,** found by a model's test of the fix. The parser first rejected what PostgreSQL rejects, so a stored `CHECK (email ~ '^[\w-.]+@')` failed every insert after the upgrade. It now accepts the six such forms that RE2 had accepted;
`test_forms_that_an_earlier_release_accepted_keep_their_meaning` shows it. An index that 0.7.0 built with a wrong match was [fixed later](upgrade-changes-stored-definitions.md).
