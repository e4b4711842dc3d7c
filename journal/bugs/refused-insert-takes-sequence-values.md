# An insert that was refused after `REVOKE` took sequence values

**Found by** a tester, a model. The next allowed insert got 4 instead of 3, and `lastval()` showed the value of the refused one.

**Cause.** The session takes the values of a deferred insert before the writer checks privileges, for a role that has used the sequence before. It cannot know of a `REVOKE` without reading the catalog, which a payment must not do.

**Fix.** After 42501 for a statement with such values, the round is repeated on a snapshot. The rewind restores `currval` and `lastval`, the snapshot refuses the statement before it takes a value,
and the unused values return to the instance's block. As with every unused value, a gap remains if another session has taken a later one meanwhile.

Returning the values without the repetition would be wrong: a trigger can raise 42501 itself, with the value in its message.

**Cost.** One more execution of the refused round. A successful commit does nothing new.

**Test.** `test_refused_insert_takes_no_sequence_value`.
