# Bug 6322: a crowded relay's refusals multiplied tunnels

**Found by** a tester (a model), as a lead, and traced with [bug 700](0700-small-seats-crowd-out-turns.md).

**How it showed.** On a real shard that was late, 36 users had 72 tunnels. In the simulator's crisis 2,101 users had 4,427.

**Cause.** A refused flow raises a doubt of the relay, and a doubt starts the search for another tunnel at once. That mostly ended at the same relay, and both tunnels then listened.

**Fix.** If the relay had said that it rations, a doubt that only a refused flow has raised starts no search for 10 s. In the same crisis there were then 2,642 tunnels, and a real shard ended with 360 for 360 users.
A relay that refuses flows and does not ration, as at a decoy's `max_flows`, still draws further tunnels. The tester saw 51 for 12 users that way.

**Cost.** If such a relay loses power and no successor shows it, new streams move 10 s later.

**Test.** `SeatTest.RefusalsOfACrowdedRelayDrawNoHeavyVisitAndNoSecondTunnel`.
