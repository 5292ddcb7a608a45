# Bug 71: a destination heard nothing for 150 s after its client had gone

**Found** by an independent tester (a model) that checked its record of streams.

**Showed** after a client was stopped, or had given up a relay that was only paused.

**Cause.** A relay kept streams for as long as it keeps an idle tunnel, though the client gives them up after 45 s.

**Fix.** After 50 s in which the client has neither sent a record nor acknowledged one, its streams end as those of a lost tunnel do. A finished upload is still delivered.
The tunnel itself stays for the 150 s, since an idle client counts on it.

**Cost.** Streams no longer outlive a computer's sleep of 50 to 150 s.

**Tests.** `SessionTest.AnAbandonedTunnelResetsItsDestinationsAndLeavesNothing`, and `test_a_stopped_client_is_an_error_for_the_destination` in `tests/lab/test_stream_ends.py`.
