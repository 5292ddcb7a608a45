# Bug 3620: under overlapping faults, drains lose more ordinary packets (open)

**Found by** the promise check's `routed` part, seed 1, with four users for 160 s and 33 faults, on three cores of a busy machine. Outside the routers' restarts, 607 ordinary datagrams were lost with a warden that drains, and 521 with none. Seed 2 lost 1,150 and 1,075. The bar is no more than with none. No decoy was heard.

**Likely cause,** which was not traced packet by packet. Of three links, one is drained. A tap that then dies carried half of the traffic, not a third, and all of that is lost until BFD notices. If it was the last open link, nothing passes until the hook has taken one back.

**What helps.** `may_drain = false` leaves every working link open. More links in a group make the share smaller. Neither was measured.

**Test.** `./run bench promises --part routed` fails when it happens. It takes too long for the tests.
