# With TLS on a starved core, a restarted instance does not join

**Found by** a model that tried to reproduce [instances that left and joined for a minute](probe-response-overtakes-the-keepalive.md). All sites shared one core with busy loops, and one of the primary's two instances was restarted under load,
as often with the build from before [connections were prepared](join-waits-for-handshakes.md) as with the one after.

**Symptom.** With TLS and 20 busy loops, the restarted instance joined only after 17 to 20 s in all 8 restarts, usually when the busy loops ended. Without TLS and with 30 loops it took 3 to 4 s.
In 3 of the 8, payments also waited for 13 to 34 s. In the one that was traced, the killed instance had been the applier, and its successor needed 9 s to start.

**Probable cause**, by reading. The timeout of a request closes its connection, also during the handshake. The probes have 2 s, so on such a core their handshakes are cancelled and repeated without end, and delay all others of both processes.

**Not tried.** `SocketNetwork` could let the next connection to the same service adopt a cancelled setup, which has carried no message. A setup that a cut has interrupted would then delay the recovery by up to 10 s, so it needs a sign of progress.

**Test.** `InstanceJoinsAlthoughEachHandshakeOutlastsAProbe` is expected to fail. It delays each new connection from the restarted instance to the member by 2.5 s, and the instance joins only when that ends.
It shows that cause, but not the waiting payments: a simulated handshake takes no CPU time.
