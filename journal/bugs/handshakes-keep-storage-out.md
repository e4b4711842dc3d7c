# With TLS, storage that restarted on a very busy machine did not return

**Found by** the membership tester, a model.

**Symptom.** The synchronous standby's storage restarted with a fifteenth of a core. No instance joined it within 45 s, so commits did not resume.

**Cause.** The server advanced all handshakes in turns, also those whose clients had closed. Each ended after its client's timeout, and that client connected again.

**Fix.** The server begins a handshake only when no started one can advance. It takes the newest client first, and skips one that has closed. Commits resume after 7 to 22 s; without TLS they do after 5 to 8 s.

**Tests.** `ServerCompletesTheNewestHandshakeFirst` and `ServerSkipsAClientThatHasClosed` fail without it.

**Cost.** One `poll` call per accepted TLS connection. While an overload lasts, the oldest clients wait longest.
