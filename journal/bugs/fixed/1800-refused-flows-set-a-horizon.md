# Bug 1800: refused flows passed for a censor's freeze

**Found** by a developer (a model), in the frames of the client's model, while tracing [bug 1545](../open/1545-a-crowd-starves-a-narrow-user.md).

**How it showed.** With two thirds of the flows refused, three of eleven first requests that did reach the relay carried no stream's bytes. For a user whose only room upward is the cookie, those flows were wasted.

**Cause.** A first request carries frames before the client knows whether the flow is taken over. Three refused flows in a row therefore "broke" at that offset, and set the tunnel's horizon there.

**Fix.** A flow on which the client has heard nothing, and of which nothing was acknowledged, does not count toward the horizon when it ends.

**Cost.** A freeze before the relay's first record is learned only from flows that others overtake.

**Test.** `LittleRoom.FlowsThatStayedPlainSetNoHorizon`.
