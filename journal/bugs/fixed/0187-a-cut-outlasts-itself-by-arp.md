# Bug 187: a short loss of carrier lasted up to a second longer, and lost streams

**Found** by an independent tester (a model) that tested the core, on a backplane with ARP. The lab's neighbours are permanent, which hid it.

**Showed** when a relay's backplane port lost its carrier for 2.8 s: taps heard nothing for up to 3.9 s, took the relay for gone, and streams were reset in 3 of 18 cuts.

**Cause.** The kernel forgets a port's neighbours with its carrier, and then asks for them once a second. A shard dropped its next hop when the kernel did, and waited with it.

**Fix.** A shard keeps the last hop for as long as the route has the same port and the kernel knows no other. One ping a second still goes to the kernel as well, so that it goes on asking.

**Cost.** Pings for a tap that has gone are sent to its old Ethernet address, which a switch may flood.

**Test.** `BackplaneSocket.ReachesATapAtOnceAfterItsKernelHasForgottenTheWay`.
