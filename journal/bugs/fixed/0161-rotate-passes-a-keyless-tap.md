# Bug 161: `key rotate` handed out a key that a tap with no node key lacked

**Found** by an independent tester (a model) that tried to break the fixes to the operator's tools.

**Showed** as connected users locked out at once, with exit 0.

**Cause.** A node that takes no orders counted as having the key.

**Fix.** If a relay takes orders and some listed node does not, no command puts the new key in the bundle but `key rotate --copied`, and the first
`key rotate` exits with 1. A station whose relays take no orders works as before, since its operator copies the bundle by hand.

**Test.** `tests/operator/test_running.py`: `test_no_relay_hands_out_a_key_before_it_is_copied_to_a_tap_that_takes_no_orders`.
