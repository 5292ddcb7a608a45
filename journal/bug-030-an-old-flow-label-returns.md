# Bug 30: an old flow label returns

**Found** by the project's own simulator, in two flows of ten million. In one more, a plain flow's IP ID went back.

**Showed** after a succession, as an IPv6 flow label that the flow had already left.

**Cause.** The gate keeps the last packet's headers for a successor, and knows an overtaken one only by its acknowledgement or its IP ID. IPv6 has no IP ID, so it keeps
an overtaken packet's label. The plain flow's packet had waited 126 ms at a relay, and later ones passed it.

**Open.** The gate could compare timestamps too, but packets of one millisecond would still have no order. That was not tried.

**Test.** `Path.ASuccessorGoesOnWithTheLatestFlowLabel` in `tests/tap/known_bugs_test.cpp`, a strict expected failure. The plain flow's case has none of its own, but fails a run of the simulator.
