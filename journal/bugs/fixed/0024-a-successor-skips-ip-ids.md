# Bug 24: a successor's first burst skipped IP IDs

**Found** by the project's own promise check, once (`overlapping` 329965).

**Showed** as seven skips in 4 ms, after a flow was taken from a paused relay. No ID repeated or went back, so nothing shows that the deposed relay was heard.

**Cause.** Not traced. The guess is a queue that overflowed at the gate, which the simulator does not have.

**Closed as a case of bug 21,** with no change of its own. A successor counts up from the gate's last IP ID by one for each packet that it builds, and takes no number anywhere else.
A wrong start could skip only once. So seven skips are packets that were built and not seen, and their mark is that of any lost Emit. Where they were lost is not known.

The simulator seemed to show it, in 4 flows of 30 runs with paused relays and no loss. Each of them had only counted from 65,535 through 0 to 1, which its judge
took for a skip. That is mended (`ServerViewTest.AnIpIdThatWrapsSkipsNone`). With paused relays and no loss it has since shown no skip in 27,392 IPv4 flows.

**Test.** `test_the_successor_of_a_paused_relay_skips_no_ip_id` in `tests/sim/test_campaigns.py` holds it to that. It never showed the bug.
