# Bug 91: `--check` passed cards that would lose frames or refuse XDP

**Found by** a reviewer (a model), by reading the drivers of Linux 6.1. No physical card has been tried, before the fix or since.

**How it showed.** Only in the drivers' source. mlx5 and i40e send a redirected frame by the queue with the processor's number, and drop it uncounted if there is none. i40e keeps its link
up when its port is taken down, and refuses XDP above an MTU of 3,046 while it reports over 9,000.

**Cause.** The checks believed what a driver reports about its MTU, and never looked at queues or private flags.

**Fix.** `--check` refuses mlx5 and i40e with fewer queues than online processors, and names the `ethtool` command. The daemon sets `link-down-on-close` where a driver has it,
since the flag is lost at each boot. The source of 6.1.197 was then read for the same mistakes, and had more:

- ice, igb and ixgbe have the same 3 KB buffers, and igc takes XDP only up to 1,500. Link ports are raised no further, and a port above the limit is refused.
- mlx4, nfp and ixgbevf run XDP but have no `ndo_xdp_xmit`, so a tap would forward nothing to them. They were listed as good, and are refused. gve has none in 6.1, and now draws the warning for unknown drivers.

To look only at the processors that take the cards' interrupts would refuse fewer hosts, but interrupts can be moved at any time, and a port that is down may have none.

**Cost.** A host with more processors than its card can have queues must take some offline.

**Test.** Four cases in `tests/tap/cards_test.cpp`, on what such drivers report. The calls that read and set private flags have run against no driver that has any.
