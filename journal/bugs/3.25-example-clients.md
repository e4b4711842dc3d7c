# The example clients hung or exited

**Found by** the clients tester, a model. The Python client waited without end for a paused primary, and both clients exited on 72000.

**Cause.** libpq has no response timeout, and TCP keepalives do not help, because the kernel of a paused process still answers. The lists of SQLSTATEs to retry were shorter than the manual's.

**Fix.** The Python client shuts its socket down after 30 s, and rotates its hosts, because psycopg does not move past a silent one. Both clients retry 72000 and 53200. The Java client also retries
53300, and a rollback that fails.

**Tests.** `test_python_example_leaves_a_paused_instance` and `test_examples_retry_transient_errors`.
