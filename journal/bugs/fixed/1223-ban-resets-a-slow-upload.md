# Bug 1223: a relay that the decoys ignored reset a sound upload

**Found by** a tester (a model), on the running programs, while trying to break the fix of bug 930.

**How it showed.** A firewall dropped a quiet relay's SYNs to the decoys. Its only stream was an upload whose server paused for 130 s, and the relay reset it.

**Cause.** Such a stream was to be saved by its destination's answers to keep-alives. But Linux sends none while it has bytes for a shut window, and its probes of the window soon come over 40 s apart.

**Fix.** A destination whose window is shut counts as silent only once it has missed two of those probes.

**Cost.** When the uplink does die, such a stream can wait 4 minutes for its error. It was already waiting for its destination.

**Tests.** `UplinkTest.ADestinationWhoseWindowIsShut*` and `TcpSocketTest.ADestinationThatDoesNotReadIsSeldomAsked`.
