# Bug 1323: wrong roots locked a user out if they proved any one decoy

**Found by** a tester (a model), in the fix of [bug 1021](1021-wrong-roots-lock-users-out.md), on the real programs.

**How it showed.** For 25 s `roots` held only the root of a decoy whose route had no tap. The user got no page afterwards, even after a restart with a sound bundle.

**Cause.** Any decoy that the new roots proved made them acceptable, though it led to no relay. And each new bundle emptied the memory of chains, so a wrong one that followed a sound one was not checked at all.

**Fix.** The decoys that work decide, those of the catalogue too. The others count only if nothing is known of these. Chains are remembered across bundles.

**Cost.** A client keeps an earlier bundle's roots in memory for as long as a decoy's last chain is there. A user whose only decoy's root is withdrawn on purpose keeps the old bundle while that decoy is listed and works.

**Tests.** `TwoRoots.*`.
