# Adjacent comments evicted an instance

**Found by** the second SQL tester, a model: a forwarded UPDATE with 25,000 times `/**/` stalled the writer, also after the [fix for planning](3.2-planning-stalls-the-writer.md).

**Cause.** libpg_query needs quadratic time for a run of comments: 0.13 s at 16 KB and 1.8 s at 64 KB. The cost of a parse counted only bytes and tokens.

**Fix.** Block comments become spaces before the library sees the text.

**Wrong guess.** A string that continues across a `--` comment gets 42601, unlike in PostgreSQL. That looked like an effect of this fix, but the earlier build does the same. It has [its own fix](string-across-line-comment.md).

**Tests.** `tests/sql/test_comments.py`.
