# Bug 451: the relay's TCP did not probe the MTU as its decoy's does

**Found by** a tester (a model). Behind a black hole at 1,400 bytes, 5 refracted flows repeated one full segment six times or more, while ordinary ones shrank theirs after 3 s.

**Cause.** The relay had no MTU probing. It kept to the size that the handshake had shown, so a flow with a short handshake stalled for good, and one whose handshake had fallen back to 1,024 bytes never tried more.
While [such handshakes were refused](0450-slow-handshakes-got-no-service.md) the second could not show, so their fix alone would have added a tell.

**Fix.** `tcp/mtu_search` and `tcp/mtu_trials` do what Linux does with `tcp_mtu_probing=1`: the fall, its halving, and the search upward with what it does to the congestion window.
Linux's default is 0, so the relay must know which decoys do it. A handshake shows that when a segment comes again, 3 s or more later, cut to 1,024 bytes or a half of that. The shard then remembers the decoy's address, and the will has a bit for it.

**Against Linux 7.3,** three scripts agree in every packet: `black_hole`, `black_hole_ipv6` and `black_hole_narrows`. Of six live runs of the first, two differed in whether one short burst waited 0.4 ms for the next ACK, well after the fall and before any trial.
That was not traced; other scripts differ so when an event lies near a threshold.

**A second fault** showed in the IPv6 script. When the replay of a handshake met one of the decoy's timeouts, it drew a new flow label of its own, so the label changed at the handoff. It now keeps the decoy's.

**What a censor can make of it.** With an ICMP error that crosses no tap, at the right time and size, it can make a shard believe that a decoy probes. A lone ICMP error [already tells a flow](../open/0089-too-big-probe.md) with less trouble. One that crosses a tap, or a client that shrinks its window, teaches nothing.

**Later.** [Bug 452](0452-mtu-probing-is-not-in-the-profile.md).

**Tests.** The three scripts, and `SegmentSizesTest.*BlackHole` and `.LostSegmentsShrinkOnly*`.
