# A record of 0.5.0, and leads

Subject: Testing

A tester (a model) recorded f41f8b92 under 348 faults, in eight runs that shared six cores: 3,884 streams, 2,343 `http://` requests, 26,281 datagrams and 12,767 handoffs.
No byte was wrong or repeated, no cut looked clean to its receiver, no handoff had a gap, and no ordinary packet was lost outside bugs 31 and 33. Bugs 11, 18, 191 and 540 showed too.

## After the first fixes

Another tester (a model) recorded f2e53176 in three runs of 596 streams, with no wrong or repeated byte, and no decoy heard. Outages of 2, 5 and 14 minutes lost nothing.
The run with overlapping faults had 8 streams and 3 associations lost, 10 long waits and 5 wrong codes. Those that were read fit bugs 1102, 1220 and 1228 and the injected outages; not all were read.
At a relay just under three quarters of its memory, one of three users was shed after a common outage of 75 s.

A third ran 88 faults of taps with moving routes, also with nodes of 0.5.0 among them. All 9,360 ordinary requests were answered. Two things were seen.
After the fix of bug 1003, in one run of four, refracted flows had a last packet 223 to 245 s after an unanswered FIN, and ordinary ones by 101 s. [Bug 1400](../bugs/fixed/1400-successor-repeats-a-fin-too-long.md) does that.
After that of 1004, 4 of 84 refracted flows ended in a RST, and none of 166 ordinary ones. That did not repeat in 127 refracted flows of three runs. It fits [bug 1305](../bugs/open/1305-no-lingering-close.md), which was not shown.

`./run bench relay --seed 9107 --only connections --seconds 3` ran in turn on an idle 32-core AMD EPYC. f41f8b92 made 844, 786 and 885 connections a second on a core, and 98dc3047 made 842, 748 and 808.

The classifier's small test had scored 93 to 97% on shared cores. With 12 cores, `--quick --clients 12 --seconds 120 --seed 418207` gave 69.1% at 0c79bfe6 and 71.6% at f41f8b92, each good to 4 points.

One check is looser than it was: the lab's test of a stopped client forces a deserted destination's reset by a shortage, and leaves the horizon to unit tests and the promise check.
With the leases went the only test of the simulator whose clocks drift.

## Six parts of the promise check

`--labs 2 --seed 736402 --part overlapping taps ends absences crashes links` ran on f3b25a7a with the fix of bug 1505, on a busy machine. It had 39,550 handoffs and 107,232 streams, and no leak, wrong byte, lost stream or harmed ordinary flow.
It failed by five flows of [bug 1921](../bugs/fixed/1921-a-gate-sends-no-reset.md), and by nine `long_wait` in `taps`. Six of those were the narrow user's, as in bug 314; three of another user were not read. `taps` also missed its goals for fallbacks, at 3.0%, and for IP IDs and flow labels (bug 21).

## Seed 60417 without leases

`taps` 60417 and `overlapping` 60418 of the promise check showed only bug 314. `overlapping` 60417 ran starved, on two cores, and was [run again on six](../decisions/promise-check-of-service.md#seed-60417). It had no leak, harmed ordinary flow or wrong byte.

| Cases | Cause |
|---|---|
| 20 `died_without_cause` | In 18 the owner crashed while the gate's daemon was down. That is `no-successor`, which the lab's judge then granted only for a cut. Two are not traced |
| 2 `unwatched` | The lab logged the cut 0.55 s before it took effect |
| 28 `lost` | The 13 that were read each followed a relay's cut of over 7 s |
| 470 `broken_fallback`, 2,070 `silent_cut`, 21 `long_wait` | Not traced |

A tester (a model) of the device's fixes also saw root's packet socket send past the block behind [two VLAN tags](../bugs/fixed/2140-vlan-tags-pass-the-block.md), and `--listen` at [port 65535](../bugs/fixed/2141-no-port-follows-the-last.md) give direct sites a random one.

## Leads

Testers and developers (models) suspected these by reading. None has been shown.

- **Relay.** Its pressure ignores the limit on entries. Three flows' ACKs went backwards while the backplane reordered. The lab's profiles all have nginx's timers.
  A frozen flow may deny its tunnel the spare one.
- **Tells.** The client gives up a silent flow after exactly 30 s. A replayed HTTP/2 PRIORITY frame may name its own stream. After a change of persona, stored decoys of the catalogue may play the old persona's visits.
- **Client.** `--flow-log` may stay silent after one failed write. A clock that is set back in two steps may forget the cap.
  An upload that was given up on an open stream can arrive 15 minutes later, beside its retry. Each direct lookup may hold three sockets for one permit.
- **Whole device.** dhcpcd may manage `refract0`. `ip route get` names the real link under the block. Rules that are added with no priority, as wg-quick's are, apply in the opposite order.
  `RES_OPTIONS` does nothing for a browser behind nscd or nss-resolve. A burst may break a tunnel under a very low `streams_per_tunnel`.
- **Tap.** At the smallest table, handoffs fell from 15 a second to 3 after 200 s, perhaps since the remnants were full.
- **Operator.** A site that drops all requests but its front page was learned again with 2 KB a visit. An edit may drop a tap whose drain has not ended. An older fleet file may list a profile of POSTs after the consent has ended.
- **The latest fixes.** The search for a looped dial may miss its router under rules by source, an IPv6 next hop or a link-local gateway (bug 1943). A VXLAN link's ARP may carry the filter's mark onto its outer packet (2140).
  One survey's lock may hide that another site's was killed (1960). A site whose initial window varies may fail the check (2160). For a client of 0.5.0, no closed upload gave way in a full tunnel, in one run (1880).
