# Bug 1345: a client sent a removed site Chromium's hello and curl's requests

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** on a returning user's first flows, after a change of persona for which one site was removed.

**Cause.** A client keeps a withdrawn site's starter, and nothing tied that to a persona.

**Fix.** When a bundle names another program, the client forgets its withdrawn sites, and fetches the catalogue's starters again. A newer hello of the same program changes nothing.

**Cost.** A user whose only working site was removed at such a change needs another.

**Test.** `Relisting.NoWithdrawnSiteOutlivesItsPersona`, `Relisting.ACataloguesStarterIsFetchedAgainForAnotherPersona`.
