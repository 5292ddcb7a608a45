# Bug 5950: flows that died together got a good decoy shunned (fixed)

**Found by** a tester (a model) of 3222be88.

**How it showed.** A router forgot its connections just after three visits to one decoy had begun. That decoy got no further visit, and downloads of 3 s took 10 to over 30 s from then on.

**Cause.** Three flows that break are taken for a censor's freeze, and the decoy's visits then count as having no room beyond that point, here 287 bytes. Only a visit could lift that horizon, and a decoy without room draws none.

**Fix.** A horizon lasts 2 s after one round of flows that broke together. Each later round doubles that, up to 64 s. Once it is lifted, one more break brings it back. A change of network lifts it at once.
See [verdicts.md](../../decisions/verdicts.md).

**Cost.** Behind a real freeze, a decoy that has no room left is tried about once a minute while the user wants room.

**Tests.** `DecoysHorizon.*` stages the cause, and `CutFlows.ADecoyIsTriedAgainAfterACensorHasStoppedFreezingIt` shows the expiry in a whole client.
`CutFlows.TheirDecoyIsNotShunned` fails on 3222be88 for three of its four seeds, but passes with only the expiry taken out.
