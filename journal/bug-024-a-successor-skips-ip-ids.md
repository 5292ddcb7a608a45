# Bug 24: a successor's first burst skipped IP IDs

**Found** by the project's own promise check, once (`overlapping` 329965).

**Showed** as seven skips in 4 ms, after a flow was taken from a paused relay. No ID repeated or went back, so nothing shows that the deposed relay was heard.

**Cause.** Not traced. The guess is a queue that overflowed at the gate, which the simulator does not have.

**Open.** The simulator seemed to show it, in 4 flows of 30 runs with paused relays and no loss. Each of them had only counted from 65,535 through 0 to 1, which its judge
took for a skip. That is mended (`ServerViewTest.AnIpIdThatWrapsSkipsNone`), and the simulator shows no skip since.

**Test.** `test_the_successor_of_a_paused_relay_skips_no_ip_id` in `tests/sim/test_campaigns.py` checks the right behaviour, but **does not show the bug**, so its mark is not strict.
