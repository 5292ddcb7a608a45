# One exit address for a sitting

Subject: The client and the tunnel

**Problem.** Sites tie a login, or a video's link, to the visitor's address. A tester (a model) saw eight requests of one user, to one site, come from three addresses within 50 s (bug 3205). Reading then found three more ways for the address to change with no fault of the relay's (bug 3206).

| What changed it | Now |
|---|---|
| The source was a hash of the destination's address, and a site has several | It is chosen by the tunnel, by rendezvous hashing |
| A tunnel that is idle for 120 s is dropped, and taps gave the next to any relay | The next is asked of the same relay |
| One flow that stayed plain put the relay in doubt, and the search for another began at once | The search stays at that relay until three flows in a row have stayed plain. A successor's filler ends that at once |
| A tunnel wears out after 65,536 flows, under three hours of downloading | As after a pause. This has no test |

**The design.** A tag can name a relay, and a relay greets any tunnel id that it does not know, even when it is full or draining. So the client names its last relay, and offers an id that has the last tunnel's exit bits and is even, which no tunnel's is.
The new tunnel inherits those bits. No format changed, the relay remembers nothing, and the address survives its restart. An earlier relay greets such a flow too, but chooses its source as before.

| Three users, three relays with four addresses each, pauses of 135 and 200 s; one run each | Users who kept their address |
|---|---|
| Before | 0 of 3 |
| After | 3 of 3 |

| What lost, on paper | Why |
|---|---|
| Keeping idle tunnels for hours | Each holds a place at its relay, and a restart loses it |
| Choosing relay and source by the user's address | It changes on a mobile network, and one carrier NAT would fill one relay |
| Offering the old id itself | The relay keeps a tunnel 30 s longer than its client, and would join the flow to it |
| Naming the relay with an id of 0 | A full or draining relay leaves that flow plain, and each costs a handshake. This way it greets, and says to go |

**Cost.** A user whose relay has fallen silent during a pause waits for three plain flows. One whose relay drains or is full makes one tunnel in vain. Users return to their relay though taps would prefer an idler one, so a new relay fills only with those who start, or have paused for two hours.
Whoever holds a tap can link one user's tunnels by 15 bits, also across a change of network.

**Left.** A restart of the client, a drain and a swap begin a new sitting.

**Tests.** `SittingTest.*`, `ReplayTest.ATunnelThatFollowsAnother*`, `DialerTest.LeavesByItsTunnelsAddress`, `Scarcity.OneKeyLeavesByOneAddress*` and `WayOut.AFurtherEgressAddress*`.
