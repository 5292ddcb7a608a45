# Bug 381: a dead flow's client was never reset at a tap that it had left in mid-upload

**Found by** a tester (a model), on the running programs.

**How it showed.** A route moved, the client uploaded over 256 KiB more, the flow died, and the route came back. Of 8 such flows, 5 got no answer to any try in the 45 s that were watched.
The other 3 were reset only at their second try, about 10 s late.

**Cause.** A tap that had once seen the client took its record for complete. At a closed entry, a segment far beyond it passed for a later connection's, and the decoy's RST to that was silenced.
At an owned entry, a retransmission passed for new bytes and raised no doubt. A tap that had never seen the client did both right.

**Fix.** A client is also new to a tap if its record there is over a second old, does not end in a RST, and lies up to 64 MiB behind the segment in both numbers.
The tap then does what one without a record does. All 16 flows, 8 of them over 256 KiB, were then reset at their first try.

**What lost,** on paper. To guess whenever the client's FIN is unknown would eat the connection in `AClosedEntryNeverEatsANewConnection`, which starts a million bytes on: 64 ms by Linux's clock.
It would also leave a client unanswered whose FIN the owner had.

**Cost.** A later connection on the same ports, whose SYN took another link and which then moves to this tap, is reset if both numbers happen to fit. With random initial numbers that is, by arithmetic,
about one such connection in 20,000 more; at a tap that never saw the client it is one in 340. By Linux's clock its SYN must come within 0.27 s of the old one, or at the gate within as much of
the time that the download's size stands for, and the old flow must have ended with no FIN known and no RST here. Bytes behind a loss that follows a second's pause draw one more owner notice.

**What is left.** Tries in the first second after the tap last saw the client advance go unanswered as before.

**Test.** `Path.AClientThatHasUploadedByAnotherLinkIsResetAtTheTapThatItLeft` and `TheFirstBytesOfAClientThatIsBackFromAnotherLinkRaiseADoubt`. `ATapThatAClientHasLeftPassesALaterConnectionThatBeganOnAnotherLink` guards P3.
With both this fix and [bug 380's](0380-watch-behind-a-dead-link.md), the simulator had no violation in 112,000 handoffs under link faults and all faults, as it had none before.
