# Bug 6382: pages have no margin under 2 wire bytes, and miss it on mixed routes (open)

**Found by** timing 0.6.0 beside 5b999a08. The main number took 2.01 to 2.03 wire bytes for each useful one on one seed, against 1.97 to 1.98. On mixed routes pages took 2.21 against 2.00, for 5% less wait.

**Cause.** [The account](../../decisions/wire-account.md) finds no waste in pages that does not buy time. 0.6.0 buys more time than 5b999a08 on short paths, and for users who lack `app` or `news`.

**Tried.** Scaling a page's patience with the path, and two sets of dials for users without `app`. The first only moves the cost. The better of the others would win back a quarter of the difference on mixed routes.

**Test.** None, since it is a target. `./run bench relay --only pages` and `./run bench pages --beds mixed --only browsing` report it as missed.
