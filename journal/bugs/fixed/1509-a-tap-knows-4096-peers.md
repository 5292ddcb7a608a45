# Bug 1509: peers that had left used up a tap's 4,096 places (fixed)

**Found by** models, by reading, in checks of 0.5.0 and earlier. It was once listed as K46.

**How it showed.** A new relay gets a new id. Once enough had been replaced, a tap refused the fleet file until it started empty. That was shown on the data path only.

**Cause.** A peer kept its place for good, for the sake of its replay window.

**Fix.** A peer that finds no free place takes that of one that has been unlisted for 270 s. To an entry that still names the place, its owner has restarted.
The place's window starts above those of all 32 places that the newcomer could have had. So if it was known before, nothing that it sent then can be replayed. It learns from the first pong where its counter goes on.

To wait until no entry names the place lost on paper: a quiet tap keeps expired entries for ever.

**Cost.** None until the places run out. The limit stays for peers that are listed, or left in the last 270 s.

**Test.** `PeerPlaces.*`.
