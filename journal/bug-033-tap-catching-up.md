# Bug 33: ordinary packets are lost at a tap that has no power or is catching up (open)

**Found by** the design's own fault model, and for cards by reading their drivers.

**How it shows.** A tap without power takes its link down. One that starts empty drops listed decoys' packets of connections that began before, until it knows which flows are owned. A frame over a page or over the other port's MTU is lost, and bnxt closes its port at each start of the daemon.

**Cause.** The tap is in line, and its flows are not on disk. To put them there would add a synchronous write to every handoff, and store users' addresses.

**Why no full fix is possible.** A tap that has not caught up gets a decoy's packet from the middle of a connection. Ordinary or owned, the packet is the same: to pass it risks P1, and to drop it P3. The design chooses P1,
and keeps ports that are down down so that the carrier routes around. A bypass switch for the loss of power is bug 10. `--check` names the cards' limits.

**Test.** `Path.AnOrdinaryFlowLosesNothingAtATapThatIsCatchingUp`, expected to fail.
