# Bug 820: a tunnel is shut out of its crowded relay

**Showed** in the [third fault record](../../runs/third-fault-record-of-050.md), seed 776541, with eight clients and `max_flows = 30`. A chat and an `http://` answer were reset, though their relay had not crashed and served the same user's new streams. No byte was wrong, and the programs got errors.

**The old tunnel's flows were started, and refused.** The flow log does not name tunnels, and the backplane's capture was not kept. So which flow was whose is inferred from the times and the code.

| Seconds | What happened |
|---|---|
| 46 to 53 | A tap is cut off, and every flow stays plain. |
| 53 to 67 | One visit to `feed` reaches the old tunnel, but the chat's last lines do not get through. A second tunnel, on relay1, takes the new streams. Refusals slow each tunnel to a flow in 3 s. |
| 74 | relay1 is killed, so all users come to relay0. |
| 74 to 112 | 76 of the client's 84 flows stay plain. The old tunnel is probed about once a second, and from 95 s once in 3 s. The eight that are taken make or serve newer tunnels. |
| 112, 124 | The client gives up, and then the relay. Their limits of 45 and 58 s both put the last word at 66 to 67 s. |

**Cause.** `Admission::check_flow` refuses at the hello, before the offer names a tunnel. So at `max_flows` a free place goes to whichever flow comes next, and a tunnel that has none is no better off than a new one.
The 5% that are kept from large seats are two flows here. relay0 took 333 flows in the run, and refused 756 for `flow_limit`.
The client worsens the odds: its back-off is common to all its tunnels, so the new one's refusals thin out the old one's probes.

The first guess, that a client stops serving a tunnel once it has another, was wrong.

**Fix.** Silence no longer ends a stream for 15 minutes ([bug 920](0920-silence-counted-as-death.md)), so the refusals only delay it. And a relay at `max_flows` has one spare flow for each tunnel that holds a place.
It follows a flow that asks for one of its tunnels as far as the offer, and takes it if that tunnel has none. The table of flows has room for those, and they leave some of it to ordinary ones.

**Cost.** A full relay works for flows that it then refuses, and may have as many flows as `max_flows` and `max_tunnels` together. Its limits on memory and lag still hold.

| Not built | Why |
|---|---|
| A try for a new tunnel names the doubted one, and joins it if it reaches that relay | A greeting in answer to such an offer says that the old tunnel is gone |
| Probes do not back off while streams wait | More flows for a relay that is overloaded, and only better odds |

**Tests.** `FullRelay.KeepsOneFlowForATunnelThatHasNone`, and `Client.NoStreamIsLostWhileItsCrowdedRelayServesTheSameUsersNewOnes`, in which 95% of flows are refused by lot for two minutes. Before, 8 of 12 users lost a stream to that.

## The upload that waited 66 s (776528)

Not proved. Only `photos` has room for an upload of 367 KB. The client tried it at 66, 68 and 127 s, and each flow stayed plain. The fourth, at 165 s, was taken, and the upload ended within a second.
Meanwhile lighter visits kept the tunnel alive, so no limit gave an error. From 116 s the tunnel was in line for a turn. Why `photos` was not tried between 68 and 116 s was not traced.
