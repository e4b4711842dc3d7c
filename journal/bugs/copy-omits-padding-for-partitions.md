# COPY evaluated the expressions of a partition without the padding of char(n)

**Found by** a model's independent test of 0.7.0. A partial unique index of one partition accepted a duplicate, a check accepted a violating row, and `DELETE` got XX001.

**Cause.** A batch omits the padding, and it was restored only if the parent had an expression. **Fix.** It is always restored for a partitioned table.

**Test.** `test_copy_pads_characters_for_the_expressions_of_a_partition`.
