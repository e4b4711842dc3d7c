# max() in a catalog query blocked a session thread

**Found by** the SQL tester, a model.

**Symptom.** A read-only user's `max` over 10,000 references to one value of 16 MB ran for 22 s with a timeout of 1 s. The other sessions of its thread waited.

**Cause.** The comparisons added nothing to the work meter. `||` also skipped the limit on an array's elements, which bounds other work.

**Fix.** The comparisons add their cost, and `||` builds its result with `make_array`.

**Tests.** `test_timeout_ends_an_aggregate_of_large_values` and `test_array_concatenation_keeps_the_element_limit` fail without it. **Cost.** None outside catalog queries.
