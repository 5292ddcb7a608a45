# Bug 183: a stream of a crowd failed with no fault

**Found** by a run of `.ci/run`.

**Showed** once in four runs of the whole suite, in `tests/lab/test_crowd.py`, beside three other labs: one page of about twenty ended with `stream failed`. Of 202 handoffs the decoy won 4,
and the relay refused none. The lab's logs were not kept, so that one run cannot be traced.

**Traced** by having the crowd name each ending, and repeating the step on four cores that compilers were using too, with a client that logged each greeting, doubt and failure.
In seven steps 52 streams failed, all alike: `tunnel lost`, after exactly 10 s, for a user who had never had a tunnel. In one step five did so while the relay counted 184 handoffs won and none refused,
as in the first report. No stream failed that had a tunnel.

**Cause.** A shard that waits 4 ms for its core is late, and takes no new tunnels until 5 s after that has ended. It says so in its pings, so taps send it no new user, and it counts no refusal.
That is what [relay.md](../../../docs/design/relay.md#admission) promises, and so is the error after 10 s. The rig was wrong: it means users to have their tunnels before the step, and only slept for that.

**Wrong guesses.** The new ends of streams and the wait for a confirmation had no part in it. The rig does keep to the cores that it is given: its relay takes the last of them.

**Fix.** The rig waits until every user has met the relay, and starts a client again that has stopped asking. The test again allows no failure.

The same 10 s also held for a user who had a tunnel, if its relay was in doubt when the stream was opened, though a stream opened a moment earlier waited 45 s. A late shard refuses flows, which raises that doubt,
and gives no other tunnel. Now a stream waits 45 s whenever the client holds such a tunnel. So where a whole station has gone, errors in the next 45 s come later than they did.

**Tests.** `test_a_crowd_loads_its_pages_through_the_station`, `ClientTest.ANewStreamWaitsAsLongAsOldOnesForARelayThatRefusesFlows`, and `Client.NoStreamIsLostToStallsOfItsRelay`, which passed with 500 seeds.
