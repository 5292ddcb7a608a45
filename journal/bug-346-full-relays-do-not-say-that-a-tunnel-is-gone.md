# Bug 346: full relays do not say that a tunnel is gone

**Open. Found** by a developer (a model), by reading, while fixing bug 122.

**Shows** when a relay stays away and every other has no room for a new tunnel. With two relays at `max_tunnels = 1` and one killed, its user's stream got its error after 45.0 s. With room at the other it took 3.9 s. The promise is 5 s.

**Cause.** Only another relay's greeting tells a client that its tunnel is gone. A full relay greets a flow that names a tunnel, but `FlowTable::handle_tagged` lets a flow get that far only if its tag names this relay.
For a tag whose home is gone the tap picks another relay and reports no home, so the flow is refused at its hello, as a new user's is. Unlike in bug 277, that relay could afford the flow.

**No fix was built,** since it needs a change of protocol: the tap's `Tagged` message must tell a tag whose home is gone from one that names none. Without that:
- The relay could follow every new user's flow up to its offer. It would lose its cheap refusal just when it is full.
- The client could give up sooner. But it sees just what it sees when its relay lives and refuses flows, and there streams must be kept.

**Test.** The expected failure `ClientTest.AStreamFailsSoonAfterItsRelayHasLostPowerThoughTheOthersAreFull`. Its stand-in for the station refuses as relays do today, so a fix must change that too.
