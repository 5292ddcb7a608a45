# Bug 2046: the upgrade stopped a station with one tap for 270 s

**Found** by a tester (a model), on the real programs.

**Showed** when the tap was upgraded straight after the relays. Clients of 0.5.0 had 5 streams reset and 124 refused.

**Cause.** A wiped tap with no witness waits out a restarted relay's flows, for safety. Its drain did not finish in 150 s either, since the guide had its routes moved first, and its flows then had no way to end.

**Fix.** `refractctl roll --detach` leaves such a tap in service until every relay has run for 270 s. It then drains the tap with its routes still on, and moves them only for the restart.
From `5b999a08`, with one tap and two relays, the client said "station busy" for 2 s. Of 3,037 checked streams none was lost or refused, and no decoy was heard. That decoy's visits were short; users wait for as long as the longest open visit lasts.

The tap cannot be spared the wait. The new program cannot read the old table, and a note on disk that it was empty may be [an old one](../open/0033-tap-catching-up.md#a-durable-watch-which-lost). So `refract-tap --detach` by hand, right after a relay's restart, still costs 270 s.

**Test.** `test_taps_start_empty_with_their_routes_off_and_a_lone_one_waits_for_its_relays`. It does not sit out the 270 s.
