# Bug 3640: quick browsing takes all of a NAT's ports (open)

**Found** in the model, while bug 3200 was being fixed.

**How it shows.** On light sites a page takes about 40 flows, so thirteen pages in two minutes take a block of 512 ports. A large upload can too. Other programs on that line then fail.

**Cause.** Only downloads have a [budget of ports](../../decisions/own-line.md).

**Tried.** Nothing. A budget for pages should be learned from SYNs that vanish while open flows live, since it would slow every quick reader.

**Test.** `OwnLine.QuickBrowsingLeavesPortsToo`, which is expected to fail.
