# Bug 354: a catalogue's site that was learned anew locked its users out

**Found** by an independent tester (a model) that tested the client.

**Showed** for a user whose only working decoy came from the catalogue, once the operator had given that site another profile, or had removed it and listed it again.

**Cause.** A listing with another profile id emptied the site's starter. Only a tunnel brings the new one, and only that site led to a tunnel. A site that moved from the bundle to the catalogue met the same, since a bundle gives no id.

**Fix.** It shares one rule with bugs 192, 355, 365 and 366: a new list takes away no way in before another is at hand. The old starter stays in use, as relays keep earlier profiles, and the new one is asked for every 20 s.
Meanwhile `decoys` has the id 0, so the next run asks too. An opt-out marks a site's earlier starters as well, and ends its use at once.

Two more things were needed.
- A starter is told from a whole profile by having 12 visits at most. By its id alone, an earlier whole profile would pass for the new starter, and no opt-out would match it.
- A new starter or address unseats the member. It now comes back at once, where it could wait out the search's pause of up to 8.5 minutes.

**What lost,** on paper. Deriving the starter from the whole profile needs no request. But only a decoy that works gets its whole profile, so a site that had changed its protocol would never be renewed.

**Cost.** A few visits from the old starter after a site is learned anew.

**Tests.** `Relisting.ASiteThatIsLearnedAnewKeeps*`, `.ASiteThatMovesFromTheBundle*`, `.TheNewStarterWaitsForNoPause*`, `.NoWholeProfileIsTaken*` and, for opt-outs, `.AnOptOutEnds*` and `.SoDoesANewStarter*`.
