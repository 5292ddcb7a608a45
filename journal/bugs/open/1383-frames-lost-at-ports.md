# Bug 1383: a tap's ports can lose a link's frames (open)

**Found by** models, by reading drivers and what bugs 79 and 188 had left. It was once listed as K26. Only the last two cases have been seen, on veth.

| How it shows | Cause | Why it stays |
|---|---|---|
| A frame over a page is lost | The data path takes frames of one buffer | XDP's frames of several buffers were not tried. A port whose MTU allows such a frame is refused at the start. |
| bnxt cuts the link at each start of the daemon | It closes a port to swap its program | A fixed program that jumps to the real one would avoid the swap, at a cost to every frame. It was not built, since no such card could be tried. `--check` names it. |
| A port that is made anew swallows the link, if the host raises it while no daemon runs | The data path went with the old interface | Nothing of the tap's runs then. A host that leaves link ports down avoids it. |
| A port that is dead when it is raised looks live at the other for 30 s | The daemon waits for it to negotiate | Until it has a carrier, a slow port and a dead one look alike. To give up after 3 s was tried, and is bug 79: slow ports flapped for good. |

No frame crosses in the last two cases, so routers that speak a routing protocol across the link put no route on it.

**Test.** `PortPair.ItDoesSoWithinSeconds` is expected to fail.

## An attempt at the last case

In the commit "Try leads for bugs 540, 710, 1383 and 1507", a port first gets 3 s. That doubles at each miss, and the daemon keeps what it has learned.
A dead port then takes the other down within 5 s. But three tests of `PortPair` fail: a sound port that needs 14 s has its partner taken down at the start, and slow ports go down twice for one loss of carrier.
That harms sound links for the sake of dead ones, so it was undone. The other three cases were not tried.
