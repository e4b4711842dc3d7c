# An old primary stayed deposed while the new one answered late

**Found by** a model, by reading, in search of a site that once stayed deposed after `rejoin` on saturated cores.

**Cause.** The automatic rejoin allowed 400 ms for each status request, including its handshake, in every attempt. A primary that needed longer counted as not open for as long as it was slow.

**Fix.** Consecutive attempts cycle through 0.4, 0.8, 1.6 and 3.2 s.

**Cost.** If the primary returns after several failed attempts while a third site is silent, each step of that attempt can wait up to 3.2 s for the third site.

**Test.** `OldPrimaryRejoinsAlthoughTheNewOneAnswersLate` fails without it.

**Not shown** is that this caused the earlier observation, of which no log exists. With TLS and 16 to 30 busy loops on the cluster's only core, the old code rejoined in 6 of 6 runs, within 4 to 17 s; two of them used the command.
