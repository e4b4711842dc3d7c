# A string did not continue across a line comment

| | |
|---|---|
| Found by | The comparison with PostgreSQL for [adjacent comments](adjacent-comments.md) |
| Symptom | `'a' -- comment`, followed by `'b'` on the next line, got 42601 |
| Cause | Neither libpg_query nor the own scanner allowed a comment there |
| Fix | The scanner does, and the parser gets newlines in place of the comment |
| Test | `test_string_continues_across_a_line_comment` failed on 0.5.0 |
| Cost | A CHECK or DEFAULT is stored as written, so 0.5.0 cannot parse one that uses this form |
