# Bug 540: a client waits in vain behind an up tap that stays cut off (open)

**Found by** the simulator, once a cut could last for over 12 s: 7 flows in 8 runs of `refract-sim --faults none --outage long-cut-tap --busy 36`.

**How it shows.** A refracted flow that was live when its up tap was cut off gets no answer, not even a reset, until its client gives up after 30 s. Its streams go on over other flows.

**Cause.** The tap diverts the client's packets to a relay that it cannot reach. The owner's gate is well, so the owner takes the client for idle.

**Leads.** The owner could close such a flow once its up tap has been away for 2 s. That sends a packet unasked on every flow of the link at once, which [dead flows](../../decisions/dead-flows.md) must not. The tap cannot reset the client at the decoy's time by itself.

It could pass the client's try on to the decoy, whose reset would reach the gate at just the right time and tell the owner. But that makes a silenced decoy speak during a fault, when a tap is likeliest to lack its entry,
and it kills flows that would outlive the cut. Silence is what a server behind a failed link gives too, so P1 was not risked for it.

It would also reach only split routes. Where the tap that is cut off is the gate too, no answer of a relay's can pass it, so those flows stay silent and the fault still lists its users.

**Test.** `test_no_client_waits_in_vain_behind_an_up_tap_that_stays_cut_off`, expected to fail.

## An attempt

In the commit "Try leads for bugs 540, 710, 1383 and 1507", the owner aborts a flow once the tap of its client's last packet has been away for 2 s.

| `refract-sim` | Before | With it |
|---|---|---|
| The command above, 8 runs: clients that waited in vain on split routes | 17 | 0, and 19 flows were reset |
| The same, where that tap is the gate | 17 | 17 |
| `--faults long-cut-tap --lone --runs 16`, where no flow waited so: flows that were reset | 0 | 32 |

So it kills flows that would outlive a cut of a few seconds, and its unasked resets come together and list the link's users. It was undone.
