# Bug 10: the decoy is heard when a route leaves the taps (open)

**Found by** the design's own fault model, and shown on purpose by the promise check, which uses it to prove that its checker sees leaks.

**How it shows.** Once both directions of a live flow cross no tap, the client's next segment reaches the decoy, whose RST reaches the client.

**Cause.** Nothing of the station's is on that path.

**Why no fix is possible.** The decoy is not ours, and answers any segment for which it has no socket. To leave its socket open would let it be heard at more length. The client learns of the move only from that answer.
A carrier avoids it by tapping every link of a route group, and by having no bypass switch.

**Test.** `test_no_decoy_is_heard_when_routes_leave_the_taps` in `tests/lab/test_changing_network.py`, expected to fail.
