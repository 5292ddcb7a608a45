# Bug 2182: the lab's censor gave its verdict before it had read the answer

**Found by** a reviewer (a model), who ran the test of altered handshakes ten times on two cores, beside a compiler.

**How it showed.** In one run the server seemed to go on after a raced Finished. The capture has its alert and FIN at the censor 32 ms later, on a flow that stayed plain. The client acknowledged them only after 6.6 s, and the probe listens for 6.

**Cause.** Each client's middlebox parsed the frames of all clients, one for each turn of its event loop. So its queue grew while its timers ran.

**Fix.** It skips other clients' frames unparsed, and empties the uplink's queue before a timer can fire. No limit, load or assertion changed.

**Test.** `test_an_altered_raced_or_replayed_handshake_*` then passed ten times of ten, beside other lab tests. That is too few to prove the fix, and no test stages the backlog.
