# Bug 710: a relay that starts beside a slow tap misjudges its clock (open)

**Found by** `refract-sim --leases --drift 0.0002`, on 7 flows of 78,091 (seeds 720009, 720034, 720128 and 720255 at 4e262d44).

**How it shows.** A flow is answered sooner than its decoy could, by 12 ms in the run that was measured.

**Cause.** In three of the four runs the relay had restarted while all that one tap sent was 250 ms late. With no calm ping to go by, it puts half of the delay on each way.
That offset is wrong until the queue has drained, and so is the lead that it gives packets for that gate. In the fourth the relay's own clock stood for 17 ms during the handshake, which was not traced further.

A later campaign had 13 such flows beside 204,071 handoffs, all after a relay's clock had stood or it had restarted beside a slow tap. A relay that wakes so also takes the strays and stragglers in its queue for fresh, and passes or answers them late.

Seed 740007 at 290cb1f9 had three flows of one relay, which began within a second after its clock had stood for 2.8 ms. With the pause alone, and the clock running, that run had none.

Those of a stopped clock are mended: [bug 1423](../fixed/1423-wrong-times-after-a-stopped-clock.md). But a flow that outlives a stop, which must then be under 60 ms, has timestamps that lag by as much. And a socket in TIME-WAIT still answers a segment that waited through a stop, since an Emit carries no due time.

**Lead, not built.** A relay could take no flow through a tap whose quickest round trip is still falling. That leaves its orphans, and a queue that stands.

**Test.** `TapClockTest.IsRightThoughItHasNeverSeenACalmBackplane`, expected to fail.

## Narrowed

`--faults kill-relay,slow-tap --runs 80` had 16 early flows beside 17,302 handoffs. Two were traced.
In one, a successor took half of its gate's round trip of 250 ms for its lead. A round trip of over 80 ms now gives no lead, so such packets may be late but not early (`DeparturesTest.TakeNoLead*`). The same runs then had 6 early flows.
The other's handshake fell into the moment when the queue drained, and so probably mixed two offsets. A relay could leave such a flow plain; that was not built.

The offset itself cannot be mended by pings. A queue of 24 ms on the way back gives the very times of a backplane of 12 ms each way, with a clock that is 12 ms behind.

## An attempt

In the commit "Try leads for bugs 540, 710, 1383 and 1507", a relay leaves such flows plain. With `--faults kill-relay,slow-tap --runs 80`:

| It refuses a flow | Handoffs | `unknown_distance` | Early flows |
|---|---|---|---|
| As today | 17,675 | 230 | 0 |
| Also if an offset moved by 2 ms in its handshake | 17,307 | 458 | 0 |
| And if either of its taps is over 80 ms away | 17,402 | 3,525 | 0 |

Those runs no longer show the bug, nor do 400 with every kind of fault. So both rules had a cost and no gain that could be measured, and neither mends the offset behind a queue that stands. They were undone.

## In the lab

`lasting` 630638 had three `too_soon` beside 17,958 handoffs, by 1.1 to 2.6 ms, on a machine that was busy with builds. Each flow had a successor that had run for under 60 ms when it claimed, and so had few pings to go by.
That fits this bug, but the record does not say which packet was early.
