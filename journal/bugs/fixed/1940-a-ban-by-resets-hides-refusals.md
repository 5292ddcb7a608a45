# Bug 1940: a ban by resets hides a site's refusal

**Found by** a tester (a model), on the running programs, while trying to break the fix of bug 1473.

**How it showed.** The decoys rejected a sound relay that carried a chat. A dial to a closed port gave SOCKS 3 after 45 s, not SOCKS 5.

**Cause.** A refusal was believed only if no probe was rejected. Otherwise the tunnel was sent away, though arriving bytes suggested a ban.

**Fix, in part.** While the decoys' failure may be a ban, a refused dial is tried once more and its refusal passed on. It is no proof that the way out works, so a third failed destination still shows an outage.

**What lost, on paper.** Taking the refusal for proof again. A firewall that rejects only new connections would then have a busy relay blame every site and go on drawing users, which is worse.

**Cost.** Such a firewall is blamed on the sites until three have failed. The first refusal under a ban takes 4 s.

**That left this.** The relay still blamed itself from the third failed destination on, and in a family in which no bytes arrive, until a connection is accepted. It can also do so if the second try takes over half a second.

**A second attempt failed.** Refused dials were left out of the three. That mended `AndHoweverManySitesRefuse`, but `AFirewallThatRejectsOnlyNewConnectionsIsFoundOut` failed: the relay blamed every site, and stayed healthy.
In both cases old streams carry bytes and every SYN draws a reset. Only a SYN to a host that is known to accept could tell them apart. That would be a second connection to a user's destination, which nobody asked for.

**The fix: do not judge.** Both attempts looked for a rule by which one relay could tell the two cases apart. Another relay can, by dialling. So a refused stream whose relay the decoys also reject is sent elsewhere, which its program does not see, and taps are told to pass that relay over.
If its user comes back, the relay passes on the error that it got. The two exceptions for a possible ban are gone. The cost is that under a ban by resets, on a relay where nothing else is accepted, a site's refusal moves its user's tunnel.

**Tests.** `TwoFamilies.SoItIsIfTheDecoysRejectARelayThatCarriesBytes`, `AndHoweverManySitesRefuse`, `AndThoughNoBytesArrive` and `AFirewallThatRejectsOnlyNewConnectionsIsFoundOut`.
