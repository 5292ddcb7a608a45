# Bug 1004: TIME-WAIT lasted 10 s, so a late FIN drew a RST

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** when the server closed first and its ACKs of the client's FIN were lost. 19 of 19 refracted flows ended in a RST, and 45 of 45 ordinary ones in an ACK.

**Cause.** A flow dropped its socket 10 s after the close. Linux waits for 60 s, and starts again at each repeated FIN, which our socket did not do either.

**Fix.** The socket starts again, and the flow stays while the socket is in TIME-WAIT. Taps already kept such an entry for 60 s.
A gate need not see the client's FINs, so the relay repeats its release when the wait has started again.
It did so for 130 s, and only at a FIN, which left [bug 1304](1304-late-ack-in-time-wait.md).

**Cost.** A flow that the server closed first holds a relay's entry for 60 s, not 10. A relay refuses new flows at three entries for each of `max_flows`, and so gets there sooner.
That was not measured. No message changes.

**Test.** `relay_test`: `TimeWait.*`.
