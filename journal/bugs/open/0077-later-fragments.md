# Bug 77: later fragments of a silenced packet reached the client

**Found by** two independent testers (models): one that tested the taps and the handoff, and one that tried conditions from other projects' bug reports.

**How it showed.** With a decoy that sends without DF and a 1,400-byte hop behind the tap, about nine tails of the decoy's answer passed the censor on each resumed flow.

**Cause.** Only the first fragment has ports. The tap silenced that one, and forwarded the others as frames that it did not understand.

**Fix.** Three rules.

1. Later fragments go the way of the first. A tap remembers the addresses and IP ID of a first fragment that it kept from the client for 2 s, and forgets them
   when a first fragment with the same ID passes. So no untagged flow loses anything.
2. A tap that has seen TCP fragments from a listed decoy to a client refuses watches for that pair for an hour. A tail may overtake its first fragment or take another link, and
   a relay's packets would come whole where the decoy's do not.
3. A relay takes over no flow whose decoy sends IPv4 data without DF. The first two rules alone left a leak: when a path first fragments in mid-flow, a tail may come before its first fragment.
   It bears only two addresses and an ID, and so would one of the user's browser to the same site. To drop it breaks P3, and to pass it P1. So the flow must not be taken at all.

Options that lost. To drop tails whose ID is near the old socket's harms other connections of a decoy that has one counter. To hold a tail until its first comes needs the daemon, on which no untagged
packet may depend, and the first may take another link. To remember fragments by decoy and not by pair
would let one visitor who makes a decoy fragment turn it off for all users.

**What is left.** A route that changes in mid-flow to a hop that fragments in spite of DF, or fragments IPv6. Both are against the standards, but tunnels can be set to clear DF. Nothing before the handoff tells
such a flow from any other, so only to refuse every flow would prevent it.

**Cost.** 272 KB of memory at each tap. Pairs that get fragments have no handoffs. Nor has a decoy that never sets DF, over IPv4, although its paths may never fragment. That is a real loss, and is accepted since P1 is a promise.
At first `decoy check` and `decoy survey` still called such a site fine. They now read the bit from a raw socket and name the address
(`test_an_address_without_df_is_named_and_stays_listed`).

**Test.** `DecoySide.EveryFragmentGoesTheWayOfTheFirst`, `AClientThatGetsADecoysPacketsInFragmentsStaysPlainThere` and `FirstFlight.AFlowStaysPlainIfARouterMayFragmentItsDecoysPackets`.
`DecoySide.AFragmentThatOvertakesTheFirstIsNotHeard` shows what is left.
