# Bug 5103: the hook said `closed` of a link that another route crossed again (fixed)

**Found by** a tester (a model), on the unchanged programs.

**How it showed.** A static route over a tap's link went away with the link, and came back when it was mended. The decoy was heard on up to two thirds of the flows.

**Cause.** The hook looked at the kernel's routes once, when a dead link has none anyway, and remembered that for good.

**Fix.** Each `closed` rests on a new list of the kernel's routes over the interface. That alone would only shorten the leak. So the hook also looks for other routes while the link works, in the kernel and in BIRD's tables, saves what it finds, and does not close such a link.

**Cost.** A link that a static route or an IGP crosses is never closed, and its warden is not ready. A route that is added while the link is dead shows only when it returns, and counts as a take-back.

**Test.** `test_a_closed_link_that_a_route_crosses_is_not_called_closed`, `test_a_link_is_not_closed_whose_other_route_would_come_back_with_it`, and the story `AnyRoute`.
