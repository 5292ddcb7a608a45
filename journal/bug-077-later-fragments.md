# Bug 77: later fragments of a silenced packet reached the client

**Found by** two independent testers (models): one that tested the taps and the handoff, and one that tried conditions from other projects' bug reports.

**How it showed.** With a decoy that sends without DF and a 1,400-byte hop behind the tap, about nine tails of the decoy's answer passed the censor on each resumed flow.

**Cause.** Only the first fragment has ports. The tap silenced that one, and forwarded the others as frames that it did not understand.

**Fix.** Two rules.

1. Later fragments go the way of the first. A tap remembers the addresses and IP ID of a first fragment that it kept from the client for 2 s, and forgets them
   when a first fragment with the same ID passes. So no untagged flow loses anything.
2. A tap that has seen TCP fragments from a listed decoy to a client refuses watches for that pair for an hour. A tail may overtake its first fragment or take another link, and
   a relay's packets would come whole where the decoy's do not.

Options that lost. To refuse every decoy that sends without DF would drop decoys that work, on paths that never fragment. To remember fragments by decoy and not by pair
would let one visitor who makes a decoy fragment turn it off for all users.

**What is left.** The very first fragments between two hosts may belong to an owned flow, and a tail may come before its first. That tail bears only two addresses and an ID, and
so would one of the user's browser to the same site. To drop it breaks P3, to pass it P1, and a tap can hold nothing back. It passes, and the threat model says so.

**Cost.** 272 KB of memory at each tap. Pairs that get fragments have no handoffs; their full handshakes had none before.

**Test.** `DecoySide.EveryFragmentGoesTheWayOfTheFirst` and `AClientThatGetsADecoysPacketsInFragmentsStaysPlainThere`. `AFragmentThatOvertakesTheFirstIsNotHeard` shows what is left.
