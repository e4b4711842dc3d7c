# With TLS, an instance that joined on a busy machine stopped all commits

**Found by** the membership tester, a model.

**Symptom.** One of 8 instances restarted with a quarter of a core. It joined, left "because a connection to another instance broke" and joined again, up to 7 times. Commits stopped for up to 19 of 20 s.

| Cause | Fix | Test, which fails without it |
|---|---|---|
| After 300 ms of silence each member link opened a probe connection. The probes delayed the links' own handshakes, and one that finished first proved the link "broken" | No probe before a link's first message, until its setup must have ended | `SlowConnectionSetupIsNoMessageLoss` |
| A join starts about 90 handshakes. They advanced in turns on one thread, so those that commits need ended with the last | The TLS steps of relays and receivers run only when that thread is idle | `RelayAndReceiverHandshakesRunLast` |
| On a slow disk, each instance asked its peers for their append times with a timeout of 200 ms. The timeout cancelled the handshake, and the next request started another, without end | The answer still counts as slow after 200 ms, but the connection closes only after 2 s | `LateResponseKeepsTheConnectionAndCausesNoDrain` |

**Result.** One join and one gap of 0.5 to 1.4 s. With 4 instances and a tenth of a core, the gap is 0.7 to 1.8 s instead of 2 to 4 s.

**Cost.** A member's connection that drops everything from its very first message is found after 10 s instead of 0.6 s, like one that cannot be established. A joining instance reaches its relays and the receivers later, by the time of its other handshakes.

**Fixed later:** [commits waited for the remaining handshakes](join-waits-for-handshakes.md).
