# Bug 3962: a take-back during a handshake counts as an unwatched handoff (open)

**Found by** the promise check, as 11 `unwatched` in `routed` 630637.

**How it shows.** Twice the carrier took back the link of a tap that was cut off. All 11 flows had begun in the 0.35 s before, while that link was closed. They were claimed from 0.11 s before the take-back to 0.09 s after it.
The decoy was heard on five of them.

**Cause.** The warden had answered for that tap while its link was closed, and a relay does not ask again before it claims. It would not help, since a flow that was claimed a moment sooner fares no better.
The fault model's clause `untapped-route` names this case, and the judge counted the five leaks under it. But its rule for `unwatched` knows no take-back, and gives each change of route 0.1 s either way.

**Not changed.** The judge was left as it is, so such a run fails. The risk itself is [the carrier's to take](../../../docs/design/lost-taps.md#the-carrier-has-the-last-word).

**Test.** `test_a_take_back_during_a_handshake_is_no_unwatched_handoff`, expected to fail.
