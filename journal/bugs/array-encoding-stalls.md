# Comparing a numeric array stalled a writer

**Found by** the client tester, a model.

**Symptom.** An UPDATE that compared an array of 36,000 times `7e999` got its instance evicted.

**Cause.** The key encoding of an array had no work meter. Neither had its text and binary encodings.

**Fix.** All three charge each element.

**Test.** `ArrayTest.EveryEncodingCanBeCancelled` fails without it. **Cost.** None.
