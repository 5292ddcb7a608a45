# Bug 50: gaps, broken fallbacks and tells could pass the checks

**Found** by a reviewer (a model), by reading the judges and their history.

**Showed** as checks that passed with a `header_break`, and a campaign of the simulator that passed over 24 flawed flows, 7 of them breaks of P4.

**Cause.** Where faults overlap, 1 flow in 10,000 could have such a flaw. The clause `left-out-tap` excused anything on its flows. And a run over many machines excused any harm
to an ordinary flow whose tap was wiped, a forged or reset packet too.

**Fix.** One flawed flow fails `./run bench promises`, `./run bench sim` and `refract-sim`. The clause went with bug 2. A dark link excuses only missing packets.
Packets that the network between machines is known to have lost are still counted apart, since nobody can tell what the tap would have done with them.

**Cost.** Long runs now fail on the rare open bugs, such as 13, 25, 26 and 30.

**Tests.** `test_one_flawed_flow_in_a_million_fails_the_check` and `test_a_dark_link_excuses_only_missing_packets` in `tests/lab/test_excuses.py`.
