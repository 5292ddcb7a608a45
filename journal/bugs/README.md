# Bugs

The [known issues](../../docs/known-issues.md) group open ones by cause.

## Open

- [Bug 1: a classifier tells refracted flows (open)](open/0001-classifier-tells-flows.md)
- [Bug 3: a wiped tap forwarded while the only nodes that knew of a flow were away (a stall stays open)](open/0003-wiped-tap-did-not-wait.md)
- [Bug 6: a forged packet from the decoy's side finds a user (open)](open/0006-forged-decoy-packet.md)
- [Bug 8: visits from a starter profile repeat each other (open)](open/0008-starter-profiles.md)
- [Bug 9: a profile can be searched, and goes stale (open)](open/0009-profiles-can-be-searched.md)
- [Bug 10: the decoy is heard when a route leaves the taps (open)](open/0010-route-leaves-the-taps.md)
- [Bug 11: refracted flows die under a tap's fault that ordinary flows outlive (partly fixed)](open/0011-flows-die-with-their-gate.md)
- [Bug 13: a flow on which no relay spoke is reset, or hangs (partly fixed)](open/0013-late-owner-and-held-watch.md)
- [Bug 14: a client hears nothing while its gate is cut off behind a grant (fixed for a lone tap)](open/0014-open-claim.md)
- [Bug 15: queues on the backplane depose living relays (partly fixed)](open/0015-queues-depose-living-relays.md)
- [Bug 16: admitted users time out under overload (open)](open/0016-admitted-users-time-out.md)
- [Bug 18: a successor aborts (partly fixed)](open/0018-successor-aborts.md)
- [Bug 21: a packet that the backplane loses leaves a mark](open/0021-marks-of-lost-emits.md)
- [Bug 31: a new connection on an owned flow's ports loses SYNs (open)](open/0031-syn-on-owned-ports.md)
- [Bug 32: a decoy that speaks after its entry has expired is heard (narrowed)](open/0032-decoy-outlives-entry.md)
- [Bug 33: ordinary packets are lost at a tap that has no power or is catching up (open)](open/0033-tap-catching-up.md)
- [Bug 34: a tap can add more than 50 µs at p99](open/0034-delay-over-50-us.md)
- [Bug 36: some probes draw another reaction (narrowed)](open/0036-probes-that-differ.md)
- [Bug 37: a censor can learn of a user (open)](open/0037-censor-learns-of-a-user.md)
- [Bug 38: flows changed hands between healthy relays](open/0038-late-links-move-flows.md)
- [Bug 39: tags are missed under a flood or at full load](open/0039-tags-missed-under-load.md)
- [Bug 42: one stolen node could speak as any other](open/0042-one-backplane-key.md)
- [Bug 44: a secret in a captured path reached every user, and other exposures](open/0044-local-exposures.md)
- [Bug 45: a site could not opt out before it was listed, and the last decoy stays in the bundle](open/0045-opting-out.md)
- [Bug 68: paused downloads slowed every other stream (partly open)](open/0068-paused-downloads.md)
- [Bug 72: an idle stream learns of its relay's death late (open)](open/0072-late-reset-of-idle-streams.md)
- [Bug 77: later fragments of a silenced packet reached the client](open/0077-later-fragments.md)
- [Bug 83: the relay's segments were larger than its decoy's](open/0083-segments-larger-than-the-decoys.md)
- [Bug 88: a route that moved into two taps in series left the flow unanswered](open/0088-route-into-series.md)
- [Bug 89: one ICMP "too big" tells a refracted flow (open)](open/0089-too-big-probe.md)
- [Bug 119: after a lone crash a new stream takes over 2 s at p99 (open)](open/0119-slow-recovery.md)
- [Bug 141: after a decoy's way grew longer, flows were answered too soon](open/0141-longer-way-to-decoy.md)
- [Bug 152: streams hung on a slow link (partly fixed)](open/0152-throttled-link.md)
- [Bug 159: a tap that was added or moved stopped handoffs](open/0159-absent-tap-stopped-handoffs.md)
- [Bug 167: one far-off ACK drew the decoy's ICMP error on a refracted flow](open/0167-far-ack-drew-the-decoys-icmp.md)
- [Bug 190: the decoy was heard after a failover from a site that the tap had not heard (one case stays open)](open/0190-failover-from-unheard-site.md)
- [Bug 191: a gate's link that fails unseen leaves its flows silent (narrowed)](open/0191-link-fails-unseen.md)
- [Bug 215: a forged SYN at a tap that holds only the watch draws the decoy's SYN-ACK (open)](open/0215-forged-syn-at-a-watching-tap.md)
- [Bug 245: after its gate's link is back, a new flow's answers waited for a retransmission (partly open)](open/0245-held-answer-after-a-lost-link.md)
- [Bug 260: an owner speaks after its client's reset, if the gate was cut off at that moment (narrowed)](open/0260-gate-missed-the-reset.md)
- [Bug 277: after a relay lost power, some streams got their error late](open/0277-late-errors-after-a-power-loss.md)
- [Bug 294: under MPLS a dead flow's client never got its reset (narrowed)](open/0294-client-reset-under-mpls.md)
- [Bug 301: behind a censor that freezes flows, users of only page and download sites get no page](open/0301-no-room-before-a-freeze.md)
- [Bug 308: a few seconds of refusals spent a new user's decoys](open/0308-refusals-spent-a-new-users-decoys.md)
- [Bug 314: a program waits for over a minute while its upload moves (open)](open/0314-long-wait-for-an-upload.md)
- [Bug 315: a flow is silent if its relay is lost behind the grant and no successor can speak (open)](open/0315-silence-behind-an-unused-grant.md)
- [Bug 336: a new connection waits behind an old socket that a cut-off tap holds back (open)](open/0336-old-socket-behind-a-cut-tap.md)
- [Bug 338: the decoy was heard on an upload when the owner's notice and its resets were lost (narrowed)](open/0338-upload-behind-lost-resets.md)
- [Bug 407: a plain flow hangs when its way back moves onto a tap that was cut off during its handshake (open)](open/0407-watch-at-a-cut-off-tap.md)
- [Bug 416: a tap dropped the resets of an untagged connection on a finished flow's ports (narrowed)](open/0416-reset-of-a-later-connection.md)
- [Bug 420: an opt-out in a bundle that 0.3.0 signed does not end the visits](open/0420-an-opt-out-that-0.3.0-signed-has-no-mark.md)
- [Bug 540: a client waits in vain behind an up tap that stays cut off (open)](open/0540-client-waits-behind-a-cut-off-up-tap.md)
- [Bug 670: with only heavy decoys, idling costs more than its budget](open/0670-idle-budget-or-outage.md)
- [Bug 680: too many shards for a very narrow link (open)](open/0680-too-many-shards-for-a-link.md)
- [Bug 710: a relay that starts beside a slow tap misjudges its clock (open)](open/0710-first-offset-behind-a-queue.md)
- [Bug 762: seats swing where the pressure comes late and steeply (open)](open/0762-seats-swing.md)
- [Bug 825: on Windows a paused program loses the last bytes before a reset (open)](open/0825-last-bytes-before-a-reset-on-windows.md)
- [Bug 929: under a censor who bans bursts, the client got itself banned again and again](open/0929-banned-for-bursts.md)
- [Bug 1101: open chats resume late after a long outage](open/1101-chats-resume-late.md)
- [Bug 1107: a crash that nobody can report shows only after 15 minutes](open/1107-unreported-crash-shows-late.md)
- [Bug 1129: a server that DHCP names is reached through the tunnel (open but for time servers' addresses)](open/1129-a-lease-names-a-server-for-one-user.md)
- [Bug 1224: ordinary IPv6 sites were refused as if a NAT64 served them](open/1224-ordinary-ipv6-sites-are-refused.md)
- [Bug 1229: the death of a relay that had hung shows late](open/1229-death-of-a-hung-relay-shows-late.md)
- [Bug 1305: a relay closes at once, where its decoy lingers (open)](open/1305-no-lingering-close.md)
- [Bug 1329: a program that reads slowly goes on writing to a dead stream (partly fixed)](open/1329-slow-reader-writes-into-the-void.md)
- [Bug 1361: a request that was given up arrived minutes later, beside its retry (open)](open/1361-given-up-request-arrives-late.md)
- [Bug 1362: a program closes before the error that plain TCP would have given it (open)](open/1362-closed-program-misses-an-error.md)
- [Bug 1363: a stream gets the connection that its destination does not serve (fixed but for ports 80 and 443)](open/1363-second-dial-is-not-the-served-one.md)
- [Bug 1365: a stream failed that opened as a relay lost power (not reproduced)](open/1365-stream-opens-as-power-fails.md)
- [Bug 1381: faults in a tap's set-up let the decoy be heard (narrowed)](open/1381-faults-of-set-up.md)
- [Bug 1382: an ordinary connection on a finished flow's ports was reset at another tap (narrowed)](open/1382-reused-ports-at-another-tap.md)
- [Bug 1383: a tap's ports can lose a link's frames (open)](open/1383-frames-lost-at-ports.md)
- [Bug 1384: a SYN or RST with a low TTL drew no "time exceeded" on a refracted flow (fixed for a RST)](open/1384-low-ttl-syn-or-reset.md)
- [Bug 1385: an ICMP refusal from any outside host finds a user (narrowed)](open/1385-a-strangers-refusal.md)
- [Bug 1404: a rough path is played too evenly (open)](open/1404-rough-paths-are-played-too-evenly.md)
- [Bug 1405: some habits of TCP are not imitated (open)](open/1405-tcp-habits-not-imitated.md)
- [Bug 1406: a relay follows its decoy's load late, and shows its own (open)](open/1406-load-is-followed-late.md)
- [Bug 1407: a censor can steer a relay's segment size and timing (narrowed)](open/1407-a-censor-can-steer-sizes-and-times.md)
- [Bug 1408: only refracted flows stall when a tap's surroundings change (open)](open/1408-only-refracted-flows-stall.md)
- [Bug 1409: a relay that was away deals batches that no successor has (open)](open/1409-a-returning-relay-deals-dropped-batches.md)
- [Bug 1410: nodes whose clocks run 5% apart do not serve (open)](open/1410-clocks-that-are-percents-apart.md)
- [Bug 1422: a new connection waits behind an unused grant at a cut-off gate (open)](open/1422-unused-grant-blocks-the-ports.md)
- [Bug 1427: a tap's card drops packets that XDP never sees or has passed (open)](open/1427-drops-at-a-taps-card.md)
- [Bug 1428: a client can miss a successor's abort, and waits for 30 s (open)](open/1428-client-misses-a-successors-abort.md)
- [Bug 1429: two flows seemed to have a deposed relay's packet (open)](open/1429-deposed-relay-suspected.md)
- [Bug 1430: a dead flow drew no reset for over 7 s (one cause was the judge's, one is likely bug 1761)](open/1430-dead-flow-seemed-unanswered.md)
- [Bug 1452: a survey can unlist a sound site, or one of its addresses (partly open)](open/1452-survey-unlists-a-sound-site.md)
- [Bug 1454: the check refuses some sound sites (open)](open/1454-sound-sites-are-refused.md)
- [Bug 1456: users' addresses cross the backplane in the clear (open)](open/1456-addresses-on-the-backplane.md)
- [Bug 1470: calls are late with download-only decoys, and starve under rationing](open/1470-calls-are-late-or-starve.md)
- [Bug 1471: a relay's memory is not all counted, and its soak is out of date](open/1471-a-relays-memory-is-not-all-counted.md)
- [Bug 1472: an unfit relay still draws some users](open/1472-an-unfit-relay-still-draws-users.md)
- [Bug 1474: other local programs can use the proxy's port](open/1474-local-programs-can-use-the-proxy.md)
- [Bug 1475: anyone with a client can misuse the station](open/1475-anyone-with-a-client-can-misuse-the-station.md)
- [Bug 1505: a page's flows queue on the user's uplink (fixed for uploads)](open/1505-flows-queue-on-the-uplink.md)
- [Bug 1506: three features of the classifier score about 60% each (open)](open/1506-three-untraced-features.md)
- [Bug 1508: a censor sees calls, the daily cap and a persona from another system (open)](open/1508-what-else-a-censor-sees.md)
- [Bug 1510: slow or odd handshakes are never taken over (open)](open/1510-some-flows-stay-plain.md)
- [Bug 1521: in `no room`, an accepted stream crawls with no end (open)](open/1521-held-streams-crawl.md)
- [Bug 1522: a user who has no working decoy left cannot get a newer bundle (partly fixed)](open/1522-no-way-to-a-newer-bundle.md)
- [Bug 1523: under rationing an upload stood for 66 s (partly fixed)](open/1523-an-upload-stood-under-rationing.md)
- [Bug 1524: a seek in a video, or a change of decoy, can take over 10 s (open)](open/1524-slow-seeks-and-slow-changes-of-decoy.md)
- [Bug 1525: with no decoy for uploads, a megabyte sent costs tens or hundreds (open)](open/1525-dear-uploads.md)
- [Bug 1526: by surveyed real sites, pages are slow and chats are dear (open)](open/1526-real-sites-are-slow-and-dear.md)
- [Bug 1527: the full fleet has carried a quarter of its load at most (open)](open/1527-the-fleet-carries-a-tenth.md)
- [Bug 1528: the client can name the wrong cause (open)](open/1528-the-wrong-cause-is-named.md)
- [Bug 1530: downloads were cut in a long line (eased)](open/1530-downloads-are-cut-in-a-long-line.md)
- [Bug 1544: across a split backplane, a successor speaks after the old owner's reset (open)](open/1544-a-successor-speaks-after-the-old-owners-reset.md)
- [Bug 1545: in a crowd, a user with only a feed for a decoy has streams stand still (much eased)](open/1545-a-crowd-starves-a-narrow-user.md)
- [Bug 1604: a forged SYN let an ended flow's decoy be heard (fixed, unless a forged ACK follows it)](open/1604-a-syn-unsilences-an-expired-flow.md)
- [Bug 1725: by `http://`, a program that uploads until it has a whole answer never ends (open)](open/1725-the-held-byte-hangs-a-program.md)
- [Bug 1743: a change of persona locked out a user who depended on the catalogue](open/1743-a-new-persona-locks-catalogue-users-out.md)
- [Bug 1763: a dead flow draws no reset while each of its client's tries meets another fault (open)](open/1763-each-try-meets-another-fault.md)
- [Bug 1781: on Windows a held reset swallowed a program's writes](open/1781-a-held-reset-swallows-writes.md)
- [Bug 1840: after `down`, a scan finds the retired addresses (open)](open/1840-a-scan-finds-the-retired-addresses.md)
- [Bug 1865: the check now and then refuses a server with BBR (open, untraced)](open/1865-bbr-at-163-percent.md)
- [Bug 1881: a closed upload still dies in a kernel that the client cannot see](open/1881-an-unseen-programs-closed-upload-dies.md)
- [Bug 1900: a departed user keeps a newcomer off a full relay (open, for 30 s)](open/1900-a-departed-user-is-spared.md)
- [Bug 2003: idle tunnels keep a new user out for a minute (open)](open/2003-idle-tunnels-keep-newcomers-out.md)
- [Bug 2026: a late resolver costs minutes on a network with only IPv6 (open)](open/2026-a-late-resolver-delays-the-nat64.md)
- [Bug 2100: a successor aborted a sound flow on a guess (narrowed)](open/2100-a-successor-aborts-on-a-guess.md)
- [Bug 2180: an open page takes the whole ration of addresses (open)](open/2180-an-open-page-takes-the-ration-of-addresses.md)
- [Bug 2181: after `down`, a query for the device's name server leaves in the clear (open)](open/2181-a-query-for-the-devices-server-leaves-after-down.md)
- [Bug 2300: a succession left a mark in two flows' headers (open)](open/2300-a-mark-in-the-headers-at-a-succession.md)
- [Bug 3300: bytes that a relay has acknowledged can follow an error (partly fixed)](open/3300-acknowledged-bytes-follow-a-clients-own-error.md)
- [Bug 3420: on a path with queues, a refracted flow's round trip is too steady (open)](open/3420-a-steady-round-trip-on-a-queued-path.md)
- [Bug 3620: under overlapping faults, drains lose more ordinary packets (open)](open/3620-a-death-beside-a-drained-link.md)
- [Bug 3621: a dead flow draws no reset through a slow tap (open)](open/3621-no-reset-while-two-taps-hang.md)
- [Bug 3640: quick browsing takes all of a NAT's ports (open)](open/3640-quick-browsing-takes-a-nats-ports.md)
- [Bug 3660: one invitation repeats one visit of each decoy (open)](open/3660-one-link-repeats-one-visit.md)
- [Bug 3802: a busy nginx answers in other records than its profile has (open)](open/3802-a-busy-nginx-answers-in-other-records.md)
- [Bug 3861: a plain upload gets an error page (open)](open/3861-a-plain-upload-gets-an-error-page.md)
- [Bug 3880: the promise check blames the station for a handshake that a router ended (open)](open/3880-a-routers-restart-ends-a-handshake.md)
- [Bug 3960: a successor that doubts the first bytes skips IP IDs (open)](open/3960-a-doubting-successor-skips-ip-ids.md)
- [Bug 3962: decoys are heard on the live flows of a link that is taken back (open)](open/3962-a-take-back-exposes-live-flows.md)
- [Bug 3966: in a starved lab, the promise check counts what the fault model allows (open)](open/3966-a-starved-lab-is-blamed-on-the-station.md)
- [Bug 3967: the promise check's new users all went to the emptier relay (open)](open/3967-newcomers-all-went-to-the-emptier-relay.md)
- [Bug 3968: a plain flow idled for longer than its recorded visit (open)](open/3968-a-plain-flow-outwaited-its-script.md)
- [Bug 3970: two benchmarks gave worse figures than earlier releases had (open)](open/3970-two-benchmarks-got-worse.md)
- [Bug 4000: a new user with one heavy decoy spends the search's budget on a full station (open)](open/4000-a-heavy-decoy-spends-the-search.md)
- [Bug 4001: a download through Tor takes five to seven times as long as directly (open)](open/4001-a-download-through-tor-is-slow.md)
- [Bug 5202: the client stops trying after 10 s, and its state stays false (open)](open/5202-the-client-stops-trying.md)
- [Bug 5800: nearly every surveyed visit opens with the site's cookie (open)](open/5800-every-surveyed-visit-has-the-cookie.md)
- [Bug 5801: visits that are drawn from a survey are page loads that no browser makes (open)](open/5801-drawn-visits-fetch-objects-twice.md)
- [Bug 5802: with `roots` set, the survey's browser caches nothing (open)](open/5802-the-surveys-browser-caches-nothing.md)
- [Bug 5803: the lab's readers share a browser (open)](open/5803-the-labs-readers-share-a-browser.md)
- [Bug 5804: a survey on a busy machine more than doubles users' page times (open)](open/5804-a-survey-on-a-busy-machine-slows-pages.md)
- [Bug 5900: the client says "Connected" while no page can load (open)](open/5900-connected-while-no-page-can-load.md)
- [Bug 5903: an idle client stays "Connected" through any outage (open)](open/5903-an-idle-client-stays-connected.md)
- [Bug 5909: packets leave after Disconnect in an outage (open)](open/5909-packets-leave-after-disconnect.md)
- [Bug 6084: a program can crash if it exits while another thread is in `refract_start`](open/6084-an-exit-during-a-start-crashes.md)
- [Bug 6085: a forked child keeps the client's connections to decoys open](open/6085-a-fork-keeps-decoy-flows-open.md)
- [Bug 6095: `drain` passes a tap on the way back whose users are quiet (open)](open/6095-drain-passes-quiet-way-back.md)
- [Bug 6098: a relay that never ran needs `relay remove --force` (open)](open/6098-unexported-relay-needs-force.md)
- [Bug 6100: a firewall that drops at the relay's device ends a stream in 8 s (open)](open/6100-a-drop-at-the-device-ends-a-stream-in-seconds.md)
- [Bug 6121: relays that have never heard a dead warden leave no witness (open)](open/6121-no-witness-without-any-word.md)
- [Bug 6160: on Windows, an opened download or a shortcut goes around the proxy](open/6160-windows-opens-downloads-and-shortcuts-unprotected.md)
- [Bug 6183: a decoy whose route begins to cross a tap is found late (open)](open/6183-a-newly-tapped-decoy-is-found-late.md)
- [Bug 6220: on stalling machines a stream can crawl for so long that its destination gives up](open/6220-a-stream-crawls-on-stalling-machines.md)
- [Bug 6221: when all machines stall and are far apart, streams are refused or dialled twice (partly fixed)](open/6221-streams-are-refused-on-stalling-machines.md)
- [Bug 6223: the rig of `bench stalls` can still lose a few of a tap's frames](open/6223-the-rig-can-still-lose-a-taps-frames.md)
- [Bug 6240: a made-up address leads to several servers if its name lists others each time (partly fixed)](open/6240-a-name-that-lists-one-server-at-a-time.md)
- [Bug 6260: a page that Chromium saved stays in the desktop's recent files](open/6260-chromiums-saved-pages-stay-in-the-recent-files.md)
- [Bug 6320: in a crowd, a chat with no light decoy is dear and late (open)](open/6320-a-chat-with-no-light-decoy-is-dear.md)
- [Bug 6360: a relay's stall stretches a reordering that it plays](open/6360-a-relays-stall-stretches-a-played-reordering.md)
- [Bug 6361: the simulator's judge misses an abort that is played as lost](open/6361-the-judge-misses-an-abort-that-is-played-as-lost.md)
- [Bug 6382: pages have no margin under 2 wire bytes, and miss it on mixed routes (open)](open/6382-pages-have-no-margin-on-wire.md)
- [Bug 6460: one tap that cannot keep up with its packets takes its whole route group down (open)](open/6460-one-late-tap-takes-its-group-down.md)
- [Bug 6503: a stream is dialled again after its relay's reboot, and its upload vanishes (open)](open/6503-a-rebooted-relays-dial-is-made-again.md)
- [Bug 6540: a flow is given up after its up tap was cut off between watch and claim (open)](open/6540-an-up-tap-is-cut-off-before-the-claim.md)
- [Bug 6541: a client backs off from a silent refusal only after five bursts (open)](open/6541-a-client-backs-off-after-five-bursts.md)
- [Bug 6543: the simulator shows two violations after a take-back (open)](open/6543-two-violations-after-a-take-back.md)

## Fixed

- [Bug 2: the decoy was heard through a tap that had been left out](fixed/0002-tap-left-out.md)
- [Bug 4: two flows were silent for over 35 s after their client's tap was cut off](fixed/0004-silent-after-a-cut.md)
- [Bug 5: one SYN with a low TTL made the decoy heard](fixed/0005-low-ttl-syn.md)
- [Bug 7: the client said `connected` when no decoy could carry a page](fixed/0007-connected-with-no-page.md)
- [Bug 12: an upload that a crash cut could end with no error](fixed/0012-cut-upload-without-error.md)
- [Bug 17: relays' memory stayed at its peak](fixed/0017-relays-keep-their-peak.md)
- [Bug 19: streams starved where only download decoys work, and the client said `connected`](fixed/0019-download-decoys-starve-streams.md)
- [Bug 20: the proxy said "success" before it knew](fixed/0020-success-too-early.md)
- [Bug 22: refracted flows show too little reordering](fixed/0022-too-little-reordering.md)
- [Bug 23: an early FIN drew no alert in Caddy's place](fixed/0023-early-fin-without-alert.md)
- [Bug 24: a successor's first burst skipped IP IDs](fixed/0024-a-successor-skips-ip-ids.md)
- [Bug 25: an acknowledgement goes back when a relay wakes](fixed/0025-headers-after-a-pause.md)
- [Bug 26: an answer comes sooner than the decoy could have sent it](fixed/0026-answers-too-soon.md)
- [Bug 27: a gap in the sequence at one handoff](fixed/0027-a-gap-at-one-handoff.md)
- [Bug 28: a copy of an entry overrode its owner's own word](fixed/0028-copy-overrides-owner.md)
- [Bug 29: a successor acknowledged bytes that were lost before the censor](fixed/0029-successor-acknowledges-lost-bytes.md)
- [Bug 30: an old flow label returns](fixed/0030-an-old-flow-label-returns.md)
- [Bug 35: the decoy's RST was lost where MPLS labels differ by direction](fixed/0035-reset-under-mpls.md)
- [Bug 40: uploads timed out on mixed routes](fixed/0040-slow-uploads-on-mixed-routes.md)
- [Bug 41: with no terminal, any first publisher was pinned](fixed/0041-first-publisher-unasked.md)
- [Bug 43: users can reach a relay's own host through a NAT](fixed/0043-own-host-behind-a-nat.md)
- [Bug 46: a new node got a removed node's id](fixed/0046-reused-id.md)
- [Bug 47: a decoy list with other columns was refused](fixed/0047-decoy-list-columns.md)
- [Bug 48: vanished users keep a full relay shut](fixed/0048-vanished-users-keep-their-places.md)
- [Bug 49: a lost stream could pass the checks](fixed/0049-a-lost-stream-could-pass.md)
- [Bug 50: gaps, broken fallbacks and tells could pass the checks](fixed/0050-flaws-were-allowed.md)
- [Bug 51: some set-ups and faults are never checked](fixed/0051-what-was-not-checked.md)
- [Bug 52: a test passed only on the day it was written](fixed/0052-test-of-one-day.md)
- [Bug 53: one odd ordinary flow hid a fixed tell](fixed/0053-odd-flow-hides-a-tell.md)
- [Bug 54: tests that could fail by chance, and checks that could not fail](fixed/0054-flaky-tests-and-weak-checks.md)
- [Bug 55: a stopped client made a cut download look complete](fixed/0055-stopped-client-ends-cleanly.md)
- [Bug 56: a finished upload lost its end, with no fault](fixed/0056-finished-upload-is-dropped.md)
- [Bug 57: a reset threw away the bytes before it](fixed/0057-reset-overtakes-bytes.md)
- [Bug 58: one user's jumbo MSS killed the relay](fixed/0058-jumbo-mss.md)
- [Bug 59: a reset with an old stamp freed records that were in use](fixed/0059-reset-with-an-old-stamp.md)
- [Bug 60: through the `http://` proxy, one site could answer for another](fixed/0060-one-site-answers-for-another.md)
- [Bug 61: a bare line feed among chunks aborted the client](fixed/0061-bare-line-feed-aborts.md)
- [Bug 62: a stream outlived its program](fixed/0062-stream-outlives-its-program.md)
- [Bug 63: with both directions full, a reset never arrived](fixed/0063-reset-stuck-behind-bytes.md)
- [Bug 64: one tap that could not hear one relay cost streams](fixed/0064-one-tap-loses-one-relay.md)
- [Bug 65: bytes behind an urgent byte never arrived](fixed/0065-urgent-byte-stalls.md)
- [Bug 66: an `http://` upload with odd chunks was swallowed](fixed/0066-swallowed-upload.md)
- [Bug 67: one user's abandoned lookups made other users' names fail](fixed/0067-abandoned-lookups.md)
- [Bug 69: under the rate limit a new stream starved](fixed/0069-rate-limit-starves.md)
- [Bug 70: aborted dials kept their places, and healthy streams were refused](fixed/0070-aborted-dials-keep-slots.md)
- [Bug 71: a destination heard nothing for 150 s after its client had gone](fixed/0071-destination-not-told.md)
- [Bug 73: a greeting was acted on before it was authenticated](fixed/0073-unproved-greeting.md)
- [Bug 74: a tap that a setting put in service knew none of the live flows](fixed/0074-tap-put-in-service.md)
- [Bug 75: a relay with an old fleet file never asked a new tap](fixed/0075-relay-misses-a-new-tap.md)
- [Bug 76: a decoy's firewall answered the tap's RST, and the censor saw it](fixed/0076-errors-from-the-decoys-side.md)
- [Bug 78: a tap that restarted among full tables never became ready](fixed/0078-full-table-keeps-tap-dark.md)
- [Bug 79: slow ports flapped for good after one loss of carrier](fixed/0079-slow-ports-flap.md)
- [Bug 80: an untagged connection on a finished flow's ports was reset, or hung](fixed/0080-ports-from-time-wait.md)
- [Bug 81: when a gate's link failed, its flows fell silent for good](fixed/0081-gate-without-link.md)
- [Bug 82: a new next hop silenced every refracted flow of a link](fixed/0082-new-next-hop.md)
- [Bug 84: the client spoke invalid HTTP to a decoy that had changed its protocol](fixed/0084-alpn-ignored.md)
- [Bug 85: an owned entry lapsed after 120 s](fixed/0085-owned-entry-lapses.md)
- [Bug 86: a relay went on speaking after a tap had reset its client](fixed/0086-speaks-after-reset.md)
- [Bug 87: some dead flows were never reset](fixed/0087-no-reset-without-daemon.md)
- [Bug 90: a profile that was never probed was listed without a word](fixed/0090-unprobed-profile.md)
- [Bug 91: `--check` passed cards that would lose frames or refuse XDP](fixed/0091-cards-that-check-passed.md)
- [Bug 92: a long scan on the thread that pings, and a healthy flow offered to a successor](fixed/0092-long-scan-and-stale-offer.md)
- [Bug 93: a restored backup deleted the users' key](fixed/0093-restored-backup.md)
- [Bug 94: `key retire` deleted the only key that users had](fixed/0094-retire-without-a-bundle.md)
- [Bug 95: `stop` exited with 0 and stopped nothing](fixed/0095-stop-stops-nothing.md)
- [Bug 96: `drain` called a relay idle while it held megabytes of a stream](fixed/0096-drain-ends-too-soon.md)
- [Bug 97: the daily survey started a stopped station](fixed/0097-survey-undoes-stop.md)
- [Bug 98: an edit that `apply` had refused was signed by the next command](fixed/0098-refused-edit-is-sent.md)
- [Bug 99: one failed round of AAAA lookups locked IPv6 users out](fixed/0099-failed-lookup-is-no-move.md)
- [Bug 100: a site that one survey unlisted lost its profiles and settings](fixed/0100-unlisted-site-is-forgotten.md)
- [Bug 101: a running survey undid `decoy remove` and `decoy add`](fixed/0101-survey-undoes-orders.md)
- [Bug 102: a tap's drain never ended while other taps worked](fixed/0102-tap-never-drains.md)
- [Bug 103: peers did not wait for a node's restart](fixed/0103-settings-that-did-not-wait.md)
- [Bug 104: the users of a removed relay hung for 45 s](fixed/0104-removed-relay-hangs.md)
- [Bug 105: a failed reload was never tried again](fixed/0105-failed-reload.md)
- [Bug 106: `status` hid a node that had missed a bundle or a backplane key](fixed/0106-missed-change-shows-ready.md)
- [Bug 107: an export kept the retired key](fixed/0107-export-keeps-retired-key.md)
- [Bug 108: a raised `streams_per_tunnel` did not reach live tunnels](fixed/0108-stream-limit-stays.md)
- [Bug 109: systemd gave up on a node after five failed starts](fixed/0109-systemd-gives-up.md)
- [Bug 110: streams died long after a short outage](fixed/0110-streams-die-after-an-outage.md)
- [Bug 111: an outage cost users their working decoys](fixed/0111-an-outage-costs-working-decoys.md)
- [Bug 112: a bundle without roots was refused without a word](fixed/0112-refresh-without-roots.md)
- [Bug 113: an expired refresh kept the client from starting](fixed/0113-expired-refresh.md)
- [Bug 114: a plain visit fetched whatever the decoy sent](fixed/0114-plain-visit-without-end.md)
- [Bug 115: a fast download passed the daily cap by 11 to 16 MB](fixed/0115-cap-passed.md)
- [Bug 116: two clients on one folder overwrote each other's count](fixed/0116-two-clients-one-folder.md)
- [Bug 117: the spacing did not hold while a tunnel was sought](fixed/0117-spacing-while-seeking.md)
- [Bug 118: no service behind a firewall that answers SYNs](fixed/0118-user-behind-a-syn-proxy.md)
- [Bug 120: downloads locked a shard for good](fixed/0120-downloads-lock-a-shard.md)
- [Bug 121: one tap with a slow backplane stopped its group's handoffs](fixed/0121-slow-tap-stops-handoffs.md)
- [Bug 122: a relay that restarted while draining left streams hanging](fixed/0122-restart-while-draining.md)
- [Bug 123: when the larger of two relays died, no flow got a successor](fixed/0123-large-relay-no-successor.md)
- [Bug 124: with few shards left, taps took themselves for cut off](fixed/0124-few-shards-left.md)
- [Bug 125: the first stream a minute after the start was reset](fixed/0125-first-stream-after-a-minute.md)
- [Bug 126: a connected client did not fetch the new bundle](fixed/0126-connected-client-misses-the-bundle.md)
- [Bug 127: a bundle that could not be written was lost](fixed/0127-failed-save-of-a-bundle.md)
- [Bug 128: `::/0` covered IPv4 in the egress policy](fixed/0128-ipv6-prefix-covers-ipv4.md)
- [Bug 129: a slow A record was dropped](fixed/0129-slow-a-record.md)
- [Bug 130: the only address that could work got 2 s](fixed/0130-only-address-gets-two-seconds.md)
- [Bug 131: HTTPS scanning was reported as `no station`](fixed/0131-trusted-scanner-is-not-named.md)
- [Bug 132: the documented Chromium set-up sent a multicast lookup](fixed/0132-chromium-multicasts-a-lookup.md)
- [Bug 133: a refused `http://` upload got a reset in place of its status](fixed/0133-refused-upload-is-reset.md)
- [Bug 134: a tap that had missed `relay add` let the decoy be heard](fixed/0134-tap-misses-a-new-relay.md)
- [Bug 135: a relay that had missed a change drew and refused every new user](fixed/0135-outdated-relay.md)
- [Bug 136: the guide's change of persona locked users out](fixed/0136-new-persona-locks-out.md)
- [Bug 137: a survey sent POSTs, and so did users](fixed/0137-survey-posts.md)
- [Bug 138: jitter on one tap's link made idle relays report full load](fixed/0138-jitter-as-load.md)
- [Bug 139: a restarted tap never became ready if another was over 95 ms away](fixed/0139-far-tap.md)
- [Bug 140: a restarted tap was sent every other route group's flows](fixed/0140-other-groups-flows.md)
- [Bug 142: a relay that was cut off one way took every new user](fixed/0142-deaf-relay.md)
- [Bug 143: relearning into the listed file locked out users who were away](fixed/0143-relearned-in-place.md)
- [Bug 144: a profile of over 8 MiB blocked every later message to clients](fixed/0144-profile-too-large.md)
- [Bug 145: `stop` failed on dotted keys or an inline table](fixed/0145-dotted-and-inline-tables.md)
- [Bug 146: an egress address that the host lacks was accepted](fixed/0146-egress-address-lacking.md)
- [Bug 147: a full temporary folder made a survey unlist a site](fixed/0147-survey-own-fault.md)
- [Bug 148: a relay without a node key lost its flows in a short stall](fixed/0148-keyless-relay-queue.md)
- [Bug 149: a survey ignored a redirected or changed robots.txt](fixed/0149-robots-txt.md)
- [Bug 150: two decoys at one address were counted as one](fixed/0150-shared-address.md)
- [Bug 151: a survey by name unlisted a hand-listed decoy for good](fixed/0151-own-listing-unlisted.md)
- [Bug 153: a slow, steady reader lost the bytes before a reset](fixed/0153-steady-reader-loses-bytes.md)
- [Bug 154: a program that had half-closed saw a clean end of a large, cut upload](fixed/0154-waiting-uploader-sees-clean-end.md)
- [Bug 155: a relay cut the finished upload of a 0.3.0 client](fixed/0155-old-clients-upload-is-cut.md)
- [Bug 156: the decoy was heard through a tap with a new id](fixed/0156-tap-with-a-new-id.md)
- [Bug 157: a listed profile that was replaced in its own file was lost](fixed/0157-listed-profile-overwritten.md)
- [Bug 158: a backup with no state, unpacked over the folder, overwrote the nodes](fixed/0158-old-backup-over-the-folder.md)
- [Bug 160: `recover` had no way out when only the taps had the newest state](fixed/0160-recover-without-a-whole-state.md)
- [Bug 161: `key rotate` handed out a key that a tap with no node key lacked](fixed/0161-rotate-passes-a-keyless-tap.md)
- [Bug 162: a survey wrote a setting that nodes of 0.3.0 refuse](fixed/0162-survey-jams-old-nodes.md)
- [Bug 163: the next survey undid a `decoy remove` that had been killed](fixed/0163-killed-remove-undone.md)
- [Bug 164: `recover` deleted the record of a site that 0.3.0 had unlisted](fixed/0164-recover-forgets-a-site.md)
- [Bug 165: another group's tap made a healthy site send its users to a far relay](fixed/0165-another-groups-tap-sent-users-far.md)
- [Bug 166: a tap that was catching up killed connections that began after its start](fixed/0166-catching-up-forgot-new-connections.md)
- [Bug 170: a short pause lost an opening stream whose destination accepts once](fixed/0170-pause-dials-twice.md)
- [Bug 171: an upload to a hung server holds up a drain](fixed/0171-hung-destination-holds-a-drain.md)
- [Bug 175: the decoy is heard when a relay or a decoy is unlisted around a tap's restart](fixed/0175-unlisted-around-a-taps-restart.md)
- [Bug 176: at a station's first start, the slower route group's tap is not ready for 270 s](fixed/0176-first-start-slower-group-waits.md)
- [Bug 177: a tap that moved to another machine got no watches](fixed/0177-moved-tap-unwatched.md)
- [Bug 178: removing a relay that had restarted ended a wiped tap's wait](fixed/0178-restarted-relay-removed.md)
- [Bug 179: a new tap's start stops its group while another tap's daemon is away](fixed/0179-new-tap-beside-a-dead-daemon.md)
- [Bug 180: a tap that is catching up drops servers' resets](fixed/0180-catching-up-drops-resets.md)
- [Bug 181: the client could not see some of its programs' sockets](fixed/0181-unseen-program.md)
- [Bug 182: a tap that took over a lost site's clients was ready too soon](fixed/0182-failover-to-another-groups-tap.md)
- [Bug 183: a stream of a crowd failed with no fault](fixed/0183-stream-fails-with-no-fault.md)
- [Bug 184: a late pong made a relay's `/health` fail](fixed/0184-late-pong-fails-health.md)
- [Bug 185: a relay that was called idle took new streams, and its restart cut them](fixed/0185-drained-relay-takes-new-streams.md)
- [Bug 186: with a spare relay, `relay remove` ended a wiped tap's wait](fixed/0186-spare-relay-ended-wait.md)
- [Bug 187: a short loss of carrier lasted up to a second longer, and lost streams](fixed/0187-a-cut-outlasts-itself-by-arp.md)
- [Bug 188: a link port that was made anew swallowed the whole link](fixed/0188-port-made-anew.md)
- [Bug 189: a link port's lowered MTU left gaps in refracted flows](fixed/0189-mtu-lowered-under-a-tap.md)
- [Bug 192: a site that was unlisted for a day locked its users out for good](fixed/0192-unlisted-decoy-locks-out.md)
- [Bug 193: `recover` said that all was well, and left out the persona](fixed/0193-recover-leaves-out-the-persona.md)
- [Bug 194: an outage behind a sign-in page was held against decoys](fixed/0194-sign-in-page-is-held-against-decoys.md)
- [Bug 195: `recover --from` dropped profiles that users held](fixed/0195-recover-drops-users-profiles.md)
- [Bug 196: a node of 0.3.0 that was down during a survey refused every later change](fixed/0196-survey-jams-an-old-node-that-was-down.md)
- [Bug 197: a survey unlisted a healthy site for its own lack of a route](fixed/0197-survey-unlists-without-a-route.md)
- [Bug 198: a killed `remove` did not finish when it was run again](fixed/0198-killed-remove-does-not-finish.md)
- [Bug 199: a surviving relay's short stalls hid a dead one](fixed/0199-short-stalls-hid-a-dead-relay.md)
- [Bug 200: a relay behind an MTU of 1500 drew the new users and failed them](fixed/0200-a-relay-behind-a-low-mtu-drew-users.md)
- [Bug 201: a killed `decoy remove` left its site listed, and out of the surveys' care](fixed/0201-killed-remove-is-half-done.md)
- [Bug 202: a profile of over 8 MB that 0.3.0 had listed blocked every change](fixed/0202-large-profile-blocks-the-upgrade.md)
- [Bug 203: `key replace-backplane` said that every node had the key](fixed/0203-backplane-key-said-to-be-everywhere.md)
- [Bug 204: an opt-out under a similar name was reported as done](fixed/0204-opt-out-of-a-similar-name.md)
- [Bug 207: an idle stream was reset 30 s into an outage, not after 45](fixed/0207-own-pause-counts-as-silence.md)
- [Bug 208: the client ignored the address that Tor told it to send from](fixed/0208-tors-bind-address.md)
- [Bug 209: closing the client's terminal lost part of the day's count](fixed/0209-hangup-loses-the-count.md)
- [Bug 210: a stored refresh that could not be used kept the client from starting](fixed/0210-unusable-refresh-blocks-the-start.md)
- [Bug 211: a tap whose daemon was away was not asked about a silent relay](fixed/0211-a-tap-with-no-daemon-was-not-asked.md)
- [Bug 212: a relay whose uplink was dead drew every new user](fixed/0212-a-relay-with-no-uplink-drew-users.md)
- [Bug 213: the destination of a killed client waited for over a minute](fixed/0213-a-destination-waited-over-a-minute.md)
- [Bug 216: expired entries filled a tap that was sized by 0.3.0's rule](fixed/0216-expired-entries-fill-the-table.md)
- [Bug 217: a tap that answered for a moment each second was never named](fixed/0217-flapping-tap-never-named.md)
- [Bug 219: `no room` reset an upload that was going well](fixed/0219-no-room-cut-working-uploads.md)
- [Bug 221: a site that had opted out still got visits](fixed/0221-opted-out-site-still-visited.md)
- [Bug 222: a running tap did not put back a record that had gone](fixed/0222-lost-record-is-not-rewritten.md)
- [Bug 223: a tap that had missed a flow's watch could not know its old socket](fixed/0223-copied-entry-lacks-timestamp.md)
- [Bug 224: `--check` passed a record that stops the daemon](fixed/0224-check-passes-damaged-record.md)
- [Bug 225: shards that had ended long before made a lone tap wait](fixed/0225-old-shards-delay-new-clients.md)
- [Bug 226: a censor who freezes flows passed for a slow link](fixed/0226-frozen-flows-passed-for-a-slow-link.md)
- [Bug 227: `no room` refused a connection long after its cause had gone](fixed/0227-no-room-outlasted-its-cause.md)
- [Bug 237: a relay that answered late lost what it had given users](fixed/0237-late-relay-is-overwritten.md)
- [Bug 238: a survey dropped IPv4 addresses for a DF bit that only its own packets lacked](fixed/0238-survey-dropped-addresses-without-df.md)
- [Bug 239: renaming a live link port made the daemon cut the link](fixed/0239-renamed-port-cut-the-link.md)
- [Bug 240: `recover --from` gave up a decoy's new address](fixed/0240-recover-drops-an-address.md)
- [Bug 241: an IPv6 outage one hop from the survey unlisted a healthy site](fixed/0241-survey-unlisted-in-an-outage.md)
- [Bug 242: an edit after a killed `remove` deleted a listed node's key](fixed/0242-edit-after-killed-remove.md)
- [Bug 243: an `apply` that was killed after `recover --from` failed when run again](fixed/0243-killed-take-in-jams-apply.md)
- [Bug 244: `decoy remove` after `recover --from` listed the decoy](fixed/0244-remove-lists-the-decoy.md)
- [Bug 246: the simulator's judge misread outages that follow each other](fixed/0246-outages-in-a-row.md)
- [Bug 247: after `recover --from`, the chosen branch won a decoy that both had](fixed/0247-chosen-branch-wins-a-shared-decoy.md)
- [Bug 248: one user's bad name sent new users to a relay that was out of date](fixed/0248-bad-name-sends-users-to-an-outdated-relay.md)
- [Bug 249: two paths to one decoy pass for jitter, and flows on the longer are answered too soon](fixed/0249-two-paths-pass-for-jitter.md)
- [Bug 250: a site that was unlisted for a while locked out a user who also reached an upload site](fixed/0250-upload-site-ends-a-withdrawn-decoy.md)
- [Bug 251: a working idle client says `handshakes fail` where most hellos are cut](fixed/0251-cut-hellos-give-a-wrong-state.md)
- [Bug 252: the bundle lost the mark of a site that had opted out](fixed/0252-opt-out-marks-are-lost.md)
- [Bug 253: `recover --from` gave up an opt-out that had reached only the taps](fixed/0253-opt-out-at-a-tap-is-given-up.md)
- [Bug 254: a reset or a false "no such name" on the survey's way unlisted a healthy site](fixed/0254-fault-on-the-way-unlists-a-site.md)
- [Bug 255: `decoy check` advised dropping an address that a survey keeps](fixed/0255-check-advises-dropping-an-address.md)
- [Bug 256: a catalogue could give a client back a site that had opted out](fixed/0256-catalogue-lists-an-opted-out-site.md)
- [Bug 265: nothing told the operator why a relay behind a low MTU got no users](fixed/0265-narrow-tap-not-named.md)
- [Bug 266: a backplane that was too narrow only from tap to relay was not seen](fixed/0266-narrow-way-back.md)
- [Bug 267: outdated clients hid a relay's dead uplink](fixed/0267-misses-hid-dials-in-vain.md)
- [Bug 268: the simulator's judge wanted a reset that nothing could send](fixed/0268-judge-wanted-an-unasked-reset.md)
- [Bug 270: each retry in `no room` cost tens of megabytes](fixed/0270-retries-in-no-room-were-dear.md)
- [Bug 271: in `no room` a newer bundle waited for an hour](fixed/0271-no-room-fetched-no-newer-bundle.md)
- [Bug 275: the promise check took a slow upload for a hung stream](fixed/0275-a-slow-upload-passed-for-a-hang.md)
- [Bug 276: the promise check missed that a stream's own relay had crashed](fixed/0276-a-crash-was-not-seen-as-the-cause.md)
- [Bug 278: with its backplane's port down, a relay sent users' packets out by its uplink](fixed/0278-backplane-left-by-the-uplink.md)
- [Bug 279: a token in a query passed for a name, and was published](fixed/0279-padded-token-passed-for-a-name.md)
- [Bug 280: an outage after a survey's checks unlisted a healthy site](fixed/0280-outage-in-mid-survey.md)
- [Bug 281: an unlisted site never came back while one of its addresses was silent](fixed/0281-unlisted-site-never-came-back.md)
- [Bug 282: a site that was removed and listed again had lost its profiles](fixed/0282-listed-again-without-profiles.md)
- [Bug 283: `recover` failed while a node of 0.3.0 answered](fixed/0283-recover-beside-an-old-node.md)
- [Bug 284: the guide's upgrade of a relay of 0.3.0 cut new clients' streams](fixed/0284-drain-of-an-old-relay.md)
- [Bug 285: the guide's upgrade of a tap asked for a drain that could not work](fixed/0285-guide-drained-a-tap-too-late.md)
- [Bug 286: after two link ports swapped names, the next daemon reversed the tap](fixed/0286-swapped-names-reversed-the-tap.md)
- [Bug 287: the guide's cure for a missing node key cut a relay's streams](fixed/0287-new-node-key-took-a-restart.md)
- [Bug 288: after a drain and a restart, an idle 0.3.0 client's next stream failed](fixed/0288-idle-old-client-after-a-drain.md)
- [Bug 289: a kill just after the new state, and then an edit, jammed the folder](fixed/0289-kill-then-edit-jammed-the-folder.md)
- [Bug 293: a gate that rebooted forgot decoys that it was still silencing](fixed/0293-rebooted-gate-forgets.md)
- [Bug 295: after a relay's pause a destination waited for over a minute](fixed/0295-old-acknowledgement-after-a-pause.md)
- [Bug 300: a site that was unlisted for a while locked out a user who also reached an event stream](fixed/0300-a-feed-ends-a-withdrawn-decoy.md)
- [Bug 302: after an outage the decoy that had worked was not tried](fixed/0302-the-working-decoy-was-not-tried.md)
- [Bug 303: a scanner without HTTP/2 was reported as `handshakes fail`](fixed/0303-a-scanner-without-http2.md)
- [Bug 309: eight dead names cost a user the tunnel](fixed/0309-dead-names-cost-a-user-the-tunnel.md)
- [Bug 310: the probes benchmark took the mix of decoys for a reaction](fixed/0310-altered-hello-seemed-to-differ.md)
- [Bug 311: a starting client still took two places](fixed/0311-a-starting-client-took-two-places.md)
- [Bug 312: any visitor could set the size of a relay's segments](fixed/0312-visitor-sets-segment-size.md)
- [Bug 313: sound flows were reset after an outage was over](fixed/0313-resets-after-an-outage.md)
- [Bug 320: a removed site was listed again without the address that its users had](fixed/0320-listed-again-without-an-address.md)
- [Bug 321: an error page for the crawler unlisted a site that served its users](fixed/0321-answer-to-the-crawler-unlists.md)
- [Bug 322: a survey unlisted a site though most sites had failed](fixed/0322-most-sites-fail-yet-one-is-unlisted.md)
- [Bug 323: a running node that had another id than the folder's blocked every change](fixed/0323-moved-node-blocks-every-change.md)
- [Bug 324: the newest profile of a branch that had removed the site was cut off](fixed/0324-newest-profile-of-a-branch-cut-off.md)
- [Bug 325: the guide's cure for a missing node key left files that the relay could not read](fixed/0325-node-key-copied-as-root.md)
- [Bug 326: `recover` dropped an opt-out that only the folder held](fixed/0326-recover-drops-the-folders-opt-out.md)
- [Bug 327: a killed opt-out of the last decoy never finished](fixed/0327-killed-last-opt-out.md)
- [Bug 328: an outage during the wait for a server's timeout stored a wrong one](fixed/0328-outage-stores-a-wrong-timeout.md)
- [Bug 329: the decoy was heard on an upload when the owner's notice was late](fixed/0329-upload-outran-the-silencing.md)
- [Bug 330: `decoy remove` after the last opt-out signed a bundle that no client accepts](fixed/0330-empty-bundle-after-remove.md)
- [Bug 331: padded tokens that do not look random were still published](fixed/0331-padded-tokens-like-words.md)
- [Bug 332: with no station and most decoys blocked, the state flaps](fixed/0332-state-flaps-without-a-station.md)
- [Bug 333: in `no room` a user who asks seldom gets a newer bundle late](fixed/0333-late-bundle-for-rare-askers.md)
- [Bug 334: a 0.3.0 tap that reboots in mid-upgrade is slow to be ready](fixed/0334-old-tap-and-expired-copies.md)
- [Bug 335: a successor leaves a gap where the first bytes met a dead link](fixed/0335-successor-gap-after-a-dead-link.md)
- [Bug 337: a daemon's restart passed for a wipe, and a refused flow hung](fixed/0337-restart-passed-for-a-wipe.md)
- [Bug 342: destinations seemed to get no error after their relay was cut off (no bug)](fixed/0342-destinations-of-a-removed-lab.md)
- [Bug 343: an answered `http://` stream outlived its program](fixed/0343-http-stream-outlived-its-program.md)
- [Bug 344: an end that was blocked in writing waited over a minute for its error](fixed/0344-blocked-writer-waits-twice.md)
- [Bug 346: full relays did not say that a tunnel is gone](fixed/0346-full-relays-do-not-say-that-a-tunnel-is-gone.md)
- [Bug 350: the kernel refused the tap's program as too large](fixed/0350-verifier-refused-the-tap.md)
- [Bug 351: a paced upload outran the gate's resets, and the decoy was heard](fixed/0351-paced-upload-outran-the-resets.md)
- [Bug 352: a relay sent no TCP keep-alive where its decoy does](fixed/0352-no-keep-alive.md)
- [Bug 353: a tap whose link ports were exchanged in the fleet file refused to start](fixed/0353-exchanged-ports-refused.md)
- [Bug 354: a catalogue's site that was learned anew locked its users out](fixed/0354-relearned-site-lost-its-starter.md)
- [Bug 355: a site that gained an address was gone after a restart](fixed/0355-site-that-gained-an-address-was-not-stored.md)
- [Bug 356: two source addresses passed for a change of network](fixed/0356-two-sources-passed-for-a-new-network.md)
- [Bug 357: a survey learned error pages in place of a good profile](fixed/0357-survey-learned-error-pages.md)
- [Bug 358: a survey ignored `Allow`, and unlisted a site that lets robots in](fixed/0358-survey-ignored-allow.md)
- [Bug 359: a maintenance page unlisted a site](fixed/0359-maintenance-page-unlists.md)
- [Bug 360: records that an outage had held up made destinations wait 110 s](fixed/0360-held-up-records-count-as-contact.md)
- [Bug 365: a bundle took away a decoy that the client had not tried yet](fixed/0365-untried-decoy-was-dropped.md)
- [Bug 366: a site that lost an address for a while locked its users out](fixed/0366-address-taken-away-for-a-while.md)
- [Bug 368: `recover` dropped an opt-out if the folder had lost its state](fixed/0368-recover-dropped-an-opt-out-without-a-state.md)
- [Bug 369: the last decoy's opt-out did not reach users if `bundle.txt` was lost](fixed/0369-last-opt-out-without-a-bundle.md)
- [Bug 370: `recover` ignored a `--from` that names no node](fixed/0370-recover-ignored-an-unknown-node.md)
- [Bug 371: a command ran unlocked if the folder's lock failed](fixed/0371-folder-lock-ignored-errors.md)
- [Bug 373: an early `http://` answer hid a cut upload from a program that waited for the end](fixed/0373-early-answer-hid-a-cut-upload.md)
- [Bug 374: `recover` forgot a bundle that the restored folder had signed](fixed/0374-recover-forgets-the-folders-serial.md)
- [Bug 375: `key rotate` made no key, and did not say so](fixed/0375-rotate-makes-no-key.md)
- [Bug 376: a relay that started without a node key could not take one](fixed/0376-keyless-relay-takes-no-key.md)
- [Bug 377: `export` took a live station key out of a node's folder](fixed/0377-export-drops-a-live-key.md)
- [Bug 378: bytes that were never sent counted toward the daily cap](fixed/0378-unsent-bytes-were-counted.md)
- [Bug 379: an idle client made visits without end for a bundle](fixed/0379-visits-without-end-for-a-bundle.md)
- [Bug 380: tagged flows were starved in their handshake when their gate's link failed](fixed/0380-watch-behind-a-dead-link.md)
- [Bug 381: a dead flow's client was never reset at a tap that it had left in mid-upload](fixed/0381-stale-record-of-a-client.md)
- [Bug 385: one page that gave 500 kept a site from being listed again or followed](fixed/0385-one-error-page-blocked-relisting.md)
- [Bug 386: a site that had only grown was called shrunk](fixed/0386-grown-site-called-shrunk.md)
- [Bug 387: `recover` from a backup of 0.3.0 revived an opt-out](fixed/0387-old-backup-revived-an-opt-out.md)
- [Bug 388: a site that had shrunk and become unfit stayed listed](fixed/0388-shrunk-unfit-site-stayed-listed.md)
- [Bug 389: unseen characters hid a rule of `robots.txt`](fixed/0389-unseen-characters-hid-a-robots-rule.md)
- [Bug 391: a client that starts with a newer bundle loses a site that it leaves out](fixed/0391-withdrawn-site-lost-at-a-start.md)
- [Bug 392: the upgrade steps did not say that every relay must be up](fixed/0392-upgrade-waits-for-every-relay.md)
- [Bug 393: flows that were reset waited for room](fixed/0393-reset-flows-waited-for-room.md)
- [Bug 394: an old starter outlived its site's opt-out](fixed/0394-an-old-starter-outlived-an-opt-out.md)
- [Bug 395: a port that is wrong for a while locks a site's users out](fixed/0395-a-wrong-port-locks-users-out.md)
- [Bug 396: a slip in `robots.txt` unlisted a site that lets robots in](fixed/0396-slip-in-robots-unlisted-a-site.md)
- [Bug 397: a second `recover` revives an opt-out that was taken back](fixed/0397-second-recover-revives-an-opt-out.md)
- [Bug 398: a survey failed at a site that allows three connections](fixed/0398-survey-held-four-connections.md)
- [Bug 399: with `bundle.txt` lost, a passing unlisting emptied users' bundles](fixed/0399-old-opt-out-emptied-the-bundle.md)
- [Bug 400: `profile probe` kept a keep-alive that the site had switched off](fixed/0400-probe-kept-a-keep-alive.md)
- [Bug 401: one lost ACK makes a probe store the wrong keep-alive](fixed/0401-lost-ack-shortens-the-keep-alive.md)
- [Bug 402: a successor closes an idle flow late, and its keep-alives are out of step](fixed/0402-successor-restarts-idle-timers.md)
- [Bug 403: a relay leaves out Caddy's pause between GOAWAY and the close](fixed/0403-no-pause-after-goaway.md)
- [Bug 404: a successor gives a flow up sooner than the fault model allows](fixed/0404-successor-gives-up-early.md)
- [Bug 405: a site that 0.3.0 removed gets no mark when it opts out](fixed/0405-site-removed-by-0.3.0-gets-no-mark.md)
- [Bug 406: a field with a longer name was taken for a rule](fixed/0406-longer-name-taken-for-a-rule.md)
- [Bug 408: a refreshed bundle is saved though the disk refuses `decoys`](fixed/0408-a-bundle-is-saved-without-its-notes.md)
- [Bug 409: `recover` dropped the profiles of a survey that outlived the upgrade](fixed/0409-recover-dropped-an-old-surveys-profiles.md)
- [Bug 410: a slow way to the operator's machine unlisted a healthy site](fixed/0410-a-slow-way-unlisted-a-site.md)
- [Bug 411: after a cut of 2 s a quiet user listened on a flow that had left the tunnel](fixed/0411-quiet-user-listens-on-a-deaf-flow.md)
- [Bug 412: the lab's browser overlooked an answer that it had already read](fixed/0412-lab-browser-overlooks-an-answer.md)
- [Bug 413: a survey kept a profile with POSTs](fixed/0413-posts-outlived-a-survey.md)
- [Bug 414: a line that is no rule unlisted a site](fixed/0414-commented-rule-unlisted-a-site.md)
- [Bug 415: a name with a last dot left its site to the surveys](fixed/0415-name-with-a-last-dot.md)
- [Bug 417: pushes stopped for the rest of a visit after a censor had stopped breaking flows (fixed)](fixed/0417-old-horizon-mutes-the-listener.md)
- [Bug 418: at the daily cap, destinations wait up to three minutes for their error](fixed/0418-capped-client-leaves-destinations-waiting.md)
- [Bug 419: with a folder of 0.3.0, a wrong port or address still locked a user out](fixed/0419-a-folder-of-0.3.0-kept-no-old-port.md)
- [Bug 421: the survey listed a site that sends with BBR](fixed/0421-survey-misses-bbr.md)
- [Bug 422: `recover` cost a removed site one of its last three profiles](fixed/0422-recover-displaced-an-earlier-profile.md)
- [Bug 423: a `User-agent` line that was switched off cut our group in two](fixed/0423-switched-off-agent-parted-a-group.md)
- [Bug 424: `set NAME.` was refused after `decoy add NAME.`](fixed/0424-set-refused-a-last-dot.md)
- [Bug 425: the first survey after the upgrade unlists a site that gets its cookies by POST (intended)](fixed/0425-cookies-by-post-unlist-a-site.md)
- [Bug 426: a bundle with many addresses pushed out the one that worked](fixed/0426-present-bundle-filled-the-kept-addresses.md)
- [Bug 427: an untried site that was listed again with a wrong port lost the right one](fixed/0427-relisted-site-lost-its-port.md)
- [Bug 428: a withdrawn site that failed once lost its starter](fixed/0428-withdrawn-site-lost-its-starter.md)
- [Bug 429: a listener's last push comes tens of seconds late if its flow dies](fixed/0429-last-push-waits-behind-copies.md)
- [Bug 430: dead withdrawn sites delay the first page after a short absence of the relay](fixed/0430-dead-withdrawn-sites-delay-the-first-page.md)
- [Bug 431: a survey's browser sent POSTs before its filter had loaded](fixed/0431-filter-loaded-after-the-page.md)
- [Bug 432: a CUBIC site was refused once it had seen reordering](fixed/0432-remembered-reordering-refused-cubic.md)
- [Bug 440: a computer that slept for 290 s heard the decoy's RST](fixed/0440-a-sleeping-client-drew-the-decoys-reset.md)
- [Bug 450: a handshake of over 4 s got no service](fixed/0450-slow-handshakes-got-no-service.md)
- [Bug 451: the relay's TCP did not probe the MTU as its decoy's does](fixed/0451-the-relay-did-not-probe-the-mtu.md)
- [Bug 452: a shard knew that a decoy probes the MTU only once a handshake had shown it](fixed/0452-mtu-probing-is-not-in-the-profile.md)
- [Bug 470: many uploads at once made the client refuse every new stream](fixed/0470-many-uploads-refused-new-streams.md)
- [Bug 500: record sizes that recur on a real site were moved (fixed)](fixed/0500-cuts-that-recur-were-moved.md)
- [Bug 501: a relay took a resent segment for lost (fixed)](fixed/0501-a-resent-segment-was-taken-for-lost.md)
- [Bug 502: drawn visits made a call after their stream had ended (fixed)](fixed/0502-calls-after-the-streams-end.md)
- [Bug 503: a client acknowledged a relay's SETTINGS late (fixed)](fixed/0503-settings-were-acknowledged-late.md)
- [Bug 510: a refused flow hung for 26 s or more, where it had hung for 5 to 15](fixed/0510-a-held-watch-waited-for-slow-handshakes.md)
- [Bug 520: a plain word passed for a link](fixed/0520-a-plain-word-passed-for-a-link.md)
- [Bug 521: an address whose TCP was never tried could be listed](fixed/0521-an-untried-address-is-listed.md)
- [Bug 522: of many held streams, each was silent for minutes](fixed/0522-held-streams-are-silent.md)
- [Bug 523: a site with CUBIC and no SACK was taken for another sender](fixed/0523-cubic-without-sack-refused.md)
- [Bug 524: with its farewell blocked, a capped client leaves destinations waiting](fixed/0524-a-blocked-farewell.md)
- [Bug 530: a ban by the decoys closed sound relays for good](fixed/0530-a-ban-closed-sound-relays.md)
- [Bug 531: a very long round trip was called `no network`](fixed/0531-long-round-trip-is-called-no-network.md)
- [Bug 541: a slow tap left a mark in TCP timestamps](fixed/0541-slow-tap-marks-timestamps.md)
- [Bug 550: the back-off delays the search for other decoys](fixed/0550-back-off-delays-new-decoys.md)
- [Bug 590: a surge spread over idle shards, and filled a narrow backplane](fixed/0590-a-surge-spreads-over-idle-shards.md)
- [Bug 600: a relay's answer to ICMP had a fresh timestamp, and Linux's has not](fixed/0600-icmp-draws-an-old-timestamp.md)
- [Bug 601: under BBR, a relay had to guess the round trip that sets its first pace](fixed/0601-bbr-lacks-the-first-round-trip.md)
- [Bug 650: a tap that was left out let a newly listed decoy be heard](fixed/0650-silent-tap-missed-a-decoy.md)
- [Bug 651: a lease outlasts a clock that stands still](fixed/0651-clock-stands-still.md)
- [Bug 652: an earlier connection's note opens a fence](fixed/0652-same-numbers.md)
- [Bug 653: a relay lost track of a slow or silent tap's clock](fixed/0653-drift-behind-a-slow-tap.md)
- [Bug 671: at the daily cap a destination could still wait over a minute](fixed/0671-late-error-at-the-cap.md)
- [Bug 700: pages' first steps crowd out the turns](fixed/0700-small-seats-crowd-out-turns.md)
- [Bug 711: a tap whose daemon had been away gave a living relay up](fixed/0711-an-absent-daemon-gave-a-relay-up.md)
- [Bug 760: a repeated SYN passed for a decoy's distance](fixed/0760-a-repeated-syn-passed-for-distance.md)
- [Bug 780: an event stream hung the survey](fixed/0780-an-event-stream-hung-the-survey.md)
- [Bug 790: a killed `refract-device` left programs waiting](fixed/0790-a-killed-script-leaves-readers-waiting.md)
- [Bug 791: a finished visit passed for abandoned](fixed/0791-a-finished-visit-passed-for-abandoned.md)
- [Bug 792: a slow tap passed for a full link](fixed/0792-a-slow-tap-passed-for-a-full-link.md)
- [Bug 793: two wiped taps of four left all four unready for 270 s](fixed/0793-half-of-the-taps-vouch.md)
- [Bug 800: one thread of the rig's links carried all that a relay fetched](fixed/0800-one-link-thread-carried-a-relay.md)
- [Bug 805: an orphan was offered at every slice of a sweep](fixed/0805-offers-at-every-slice.md)
- [Bug 806: a tap whose clients change refuses a flow for an earlier one](fixed/0806-stale-entry-at-a-returning-tap.md)
- [Bug 815: the client sent from the device's address](fixed/0815-client-borrows-the-devices-address.md)
- [Bug 816: the device's address left after `down`](fixed/0816-devices-address-after-down.md)
- [Bug 817: the block did not outlive the device and a reload](fixed/0817-block-ends-with-the-device.md)
- [Bug 818: the old account stayed exempt](fixed/0818-old-account-stays-exempt.md)
- [Bug 820: a tunnel is shut out of its crowded relay](fixed/0820-a-tunnel-is-shut-out.md)
- [Bug 900: wget saved one site's bytes as the next site's file](fixed/0900-one-sites-bytes-in-the-next-file.md)
- [Bug 901: a relay's crash made curl post twice](fixed/0901-crash-repeats-a-post.md)
- [Bug 902: a request went out after the proxy's FIN](fixed/0902-request-after-the-proxys-fin.md)
- [Bug 903: pipelined requests were done behind a `Connection: close`](fixed/0903-pipelined-behind-a-close.md)
- [Bug 904: an answer's trailers were dropped](fixed/0904-trailers-dropped.md)
- [Bug 905: pipelined requests grew the client without bound](fixed/0905-pipelining-fills-memory.md)
- [Bug 906: a direct site's early answer hid a cut upload](fixed/0906-direct-hides-a-cut-upload.md)
- [Bug 907: a direct stream lost the bytes of a reader that paused](fixed/0907-direct-loses-a-paused-readers-bytes.md)
- [Bug 908: one silent name stalled every direct site](fixed/0908-silent-direct-name.md)
- [Bug 909: direct connections took the descriptors that flows need](fixed/0909-direct-takes-the-flows-descriptors.md)
- [Bug 910: one name's UDP answers came as another's](fixed/0910-udp-answers-bore-another-name.md)
- [Bug 911: repeated SOCKS5 credentials grew the client](fixed/0911-repeated-socks-credentials.md)
- [Bug 912: under Wine a clean close reached the destination as a reset](fixed/0912-windows-close-becomes-a-reset.md)
- [Bug 913: a wrong date forgot the daily cap](fixed/0913-wrong-date-forgets-the-cap.md)
- [Bug 914: a 169.254 address kept the client from finding the NAT64](fixed/0914-a-self-given-address-hides-the-nat64.md)
- [Bug 920: an outage of a minute lost bytes that the relay had acknowledged](fixed/0920-silence-counted-as-death.md)
- [Bug 921: after an overload an idle relay took no new user](fixed/0921-seats-stay-exhausted.md)
- [Bug 922: a client in doubt never tried a decoy that was resting](fixed/0922-resting-decoys-not-probed.md)
- [Bug 923: uploads that a program had given up filled the tunnel for good](fixed/0923-abandoned-uploads-fill-the-tunnel.md)
- [Bug 924: a user who had gone kept a relay full](fixed/0924-departed-user-keeps-a-relay-full.md)
- [Bug 925: on a small seat, a host's third connection got no reply and no error](fixed/0925-third-connection-on-a-small-seat.md)
- [Bug 926: a new stream after a sleep was connected, and then reset](fixed/0926-new-stream-after-a-sleep.md)
- [Bug 927: a new bundle under rationing stopped a user's pages](fixed/0927-turn-behind-a-bundle.md)
- [Bug 928: a new bundle postponed every tunnel's timer](fixed/0928-bundle-postpones-timers.md)
- [Bug 930: when a relay's uplink died, open streams got no byte and no error for minutes](fixed/0930-open-streams-hung-on-a-dead-uplink.md)
- [Bug 931: a relay with a dead uplink kept and granted UDP associations](fixed/0931-udp-stayed-on-a-dead-uplink.md)
- [Bug 932: with a dead resolver, names got the wrong error late, and addresses were refused too](fixed/0932-a-dead-resolver-refused-everything.md)
- [Bug 933: a site's broken name servers were blamed on the relay](fixed/0933-a-lame-name-was-blamed-on-the-relay.md)
- [Bug 934: a site behind a wildcard alias could not be reached](fixed/0934-a-wildcard-alias-could-not-be-reached.md)
- [Bug 935: users reached private IPv4 hosts through the NAT64 of a relay's network](fixed/0935-private-hosts-through-a-nat64.md)
- [Bug 936: with a long `egress.deny`, one user's UDP reset other users' streams](fixed/0936-a-long-deny-list-stalled-the-shard.md)
- [Bug 937: one user's large DNS answers overloaded a shard](fixed/0937-large-dns-answers-stalled-the-shard.md)
- [Bug 938: dials to a dead site took all descriptors, and the relay blamed its uplink](fixed/0938-dials-took-all-descriptors.md)
- [Bug 939: a UDP socket never followed a name to its new address](fixed/0939-udp-never-followed-a-name.md)
- [Bug 940: an idle relay dropped datagrams to a fifth name](fixed/0940-a-fifth-name-was-dropped.md)
- [Bug 941: at a tunnel's rate limit, UDP became one-way](fixed/0941-udp-became-one-way.md)
- [Bug 942: the faster a program sent UDP, the less arrived](fixed/0942-faster-udp-got-less-through.md)
- [Bug 943: a UDP heartbeat ignored the idle budget](fixed/0943-a-udp-heartbeat-ignored-the-budget.md)
- [Bug 950: a lease was renewed through the tunnel](fixed/0950-a-lease-is-renewed-through-the-tunnel.md)
- [Bug 951: after a firewall's reload, `down` sent resets in the clear](fixed/0951-down-resets-in-the-clear.md)
- [Bug 952: one ARP request showed the client](fixed/0952-arp-shows-the-device.md)
- [Bug 953: Firefox sent telemetry around the proxy](fixed/0953-firefox-sends-telemetry-around-the-proxy.md)
- [Bug 954: a page could make Chromium send plain DNS](fixed/0954-chromium-sends-plain-dns.md)
- [Bug 955: refused names left by the search list](fixed/0955-refused-names-leave-by-the-search-list.md)
- [Bug 956: a search domain with `ndots:2` broke names of two labels](fixed/0956-a-search-domain-breaks-short-names.md)
- [Bug 957: systemd-networkd deleted the routing rules](fixed/0957-networkd-deletes-the-rules.md)
- [Bug 958: `down` now and then left the client running](fixed/0958-down-leaves-the-client-running.md)
- [Bug 959: a stop by name left readers waiting, and dropped the second filter](fixed/0959-a-stop-by-name-drops-the-second-filter.md)
- [Bug 960: the device held 512 connections, not 2,048](fixed/0960-the-device-holds-512-connections.md)
- [Bug 961: a connection that was not accepted in 30 s hung for good](fixed/0961-an-unaccepted-connection-hangs.md)
- [Bug 962: after a relay's crash a call was refused for 5.5 s](fixed/0962-a-call-is-refused-for-six-seconds.md)
- [Bug 970: a tap that had been left out was ready too soon](fixed/0970-returning-tap-missed-a-relay.md)
- [Bug 971: a group that was ever larger stayed fenced for 270 s](fixed/0971-fence-in-a-group-that-was-larger.md)
- [Bug 972: listing four more taps fenced those in service](fixed/0972-new-taps-fenced-the-group.md)
- [Bug 973: stopped daemons fenced their own sound taps](fixed/0973-stopped-daemons-fenced-their-taps.md)
- [Bug 974: a fence dropped a decoy's refusal](fixed/0974-fence-dropped-a-refusal.md)
- [Bug 975: a flow to a nearer server was played at the farther one's round trip](fixed/0975-nearer-server.md)
- [Bug 976: a relay ignored routing rules by source](fixed/0976-rules-by-source.md)
- [Bug 980: after a change of persona, users sent Chromium's hello and curl's requests](fixed/0980-batches-outlive-the-persona.md)
- [Bug 981: a `tap remove` that failed on a full disk stopped the route group](fixed/0981-failed-removal-stopped-the-group.md)
- [Bug 982: a new name for a running tap stopped its route group](fixed/0982-a-new-name-cuts-a-node-off.md)
- [Bug 983: a stolen node's key was given to its replacement](fixed/0983-stolen-node-key-is-reused.md)
- [Bug 984: `decoy import` dropped addresses, and exited with 0](fixed/0984-import-drops-addresses.md)
- [Bug 985: a restore took a live setting off every node](fixed/0985-restore-undoes-an-exported-edit.md)
- [Bug 986: deleting a damaged `peers.txt` cut its node off](fixed/0986-missing-peers-cut-a-node-off.md)
- [Bug 987: a listed profile of 0.4.0 was refused once it was probed](fixed/0987-probed-profile-cannot-be-listed.md)
- [Bug 988: `status` stopped saying that a tap's `max_flows` was not in force](fixed/0988-status-forgets-a-waiting-change.md)
- [Bug 989: a killed command refused to run again](fixed/0989-killed-command-refuses.md)
- [Bug 990: an editor's older copy of `fleet.toml` undid an opt-out](fixed/0990-editor-undoes-an-opt-out.md)
- [Bug 991: a relay that takes no orders did not load a copied batch](fixed/0991-copied-batch-is-not-loaded.md)
- [Bug 992: a running node obeyed a node key that was deleted](fixed/0992-deleted-node-key-still-works.md)
- [Bug 993: removing a sound tap while another was left out stopped the route group](fixed/0993-removal-beside-a-left-out-tap.md)
- [Bug 1000: one user's outage put a shard into an endless loop](fixed/1000-mtu-trial-loops-for-ever.md)
- [Bug 1001: a relay whose shard was stuck said that it was ready](fixed/1001-stuck-shard-seems-ready.md)
- [Bug 1002: one forged record told the client from Chromium and from curl](fixed/1002-forged-record-tells-the-client.md)
- [Bug 1003: a closed flow was dropped at the web server's idle timeout](fixed/1003-closed-flow-given-up-early.md)
- [Bug 1004: TIME-WAIT lasted 10 s, so a late FIN drew a RST](fixed/1004-short-time-wait.md)
- [Bug 1005: a successor sent data beyond the client's window](fixed/1005-successor-overruns-the-window.md)
- [Bug 1006: a successor sends new data in a back-off, and starts that afresh](fixed/1006-successor-forgets-the-back-off.md)
- [Bug 1007: a successor takes back bytes that its predecessor had SACKed](fixed/1007-successor-takes-back-sacked-bytes.md)
- [Bug 1020: by CONNECT, Java and Python lost a server's first bytes](fixed/1020-connect-loses-a-greeting.md)
- [Bug 1021: one wrong `roots` file locked every connected user out](fixed/1021-wrong-roots-lock-users-out.md)
- [Bug 1022: on a slow link, short sessions never bring a renewed bundle](fixed/1022-short-sessions-miss-the-bundle.md)
- [Bug 1023: a former publisher's sites were still visited](fixed/1023-former-publishers-sites.md)
- [Bug 1024: the daily cap was passed by up to 5%](fixed/1024-cap-counts-too-little.md)
- [Bug 1025: on a full disk each start got a new daily cap](fixed/1025-full-disk-renews-the-cap.md)
- [Bug 1026: a full disk or an unreadable cached file stopped the start](fixed/1026-state-folder-stops-the-start.md)
- [Bug 1027: as Tor's transport, the arm64 client never exited on SIGTERM](fixed/1027-arm-transport-never-exits.md)
- [Bug 1028: with an IPv4 `OutboundBindAddress`, flows left by IPv6](fixed/1028-flows-leave-unbound.md)
- [Bug 1029: a bundle near 4 MB was refused once it had been mailed](fixed/1029-mailed-bundle-refused.md)
- [Bug 1030: blocking the bundle's decoys locks a tenth of users out](fixed/1030-catalogue-is-no-fallback.md)
- [Bug 1040: `relay swap` drains a sound relay for a spare that cannot serve](fixed/1040-swap-to-a-spare-that-cannot-serve.md)
- [Bug 1041: `recover --from` brought a stolen node and the stolen backplane key back](fixed/1041-recover-from-lets-a-thief-back.md)
- [Bug 1042: a persona that did not fit a profile of HTTP/1.1 was accepted](fixed/1042-persona-change-with-http-1.md)
- [Bug 1043: beyond 48 decoys, replacing one locks its user out](fixed/1043-no-spare-beyond-the-bundle.md)
- [Bug 1044: `recover --from` locked out the users of a relay that only the other folder listed](fixed/1044-recover-from-drops-an-added-relay.md)
- [Bug 1045: an older copy of `fleet.toml` gave a removed relay users again](fixed/1045-a-removed-node-comes-back.md)
- [Bug 1046: a survey went on visiting a site that had opted out](fixed/1046-survey-uploads-after-an-opt-out.md)
- [Bug 1047: a census named a server that had one connection](fixed/1047-census-names-a-single-connection.md)
- [Bug 1048: `decoy candidates` left out busy sites that shared an address](fixed/1048-candidates-miss-sites-at-one-address.md)
- [Bug 1049: surveys and the recorder loaded the pages of a site that had closed `robots.txt`](fixed/1049-closed-embedder-is-visited.md)
- [Bug 1050: after a site opted out, no survey looked at its embedded hosts](fixed/1050-embedded-host-is-orphaned.md)
- [Bug 1051: `stop` stops no node whose disk is full](fixed/1051-stop-needs-room.md)
- [Bug 1052: a survey whose sites overfilled the bundle listed none](fixed/1052-large-starters-overfill-the-bundle.md)
- [Bug 1053: `status` advised removing a sound tap](fixed/1053-status-blames-sound-taps.md)
- [Bug 1054: `decoy add` listed a site that `decoy check` refuses](fixed/1054-decoy-add-skips-the-check.md)
- [Bug 1055: `refractctl` exited with 0 when its output met a full disk](fixed/1055-lost-output-is-no-failure.md)
- [Bug 1100: a relay that had only paused lost its streams](fixed/1100-paused-relay-loses-its-streams.md)
- [Bug 1102: a relay that is cut off for over 3 s has its programs reset](fixed/1102-cut-off-relay-loses-its-streams.md)
- [Bug 1103: a tap's new daemon gave a paused relay up](fixed/1103-new-daemon-gives-a-paused-relay-up.md)
- [Bug 1104: the wait for a place in a full tunnel has no bound](fixed/1104-the-wait-for-a-place-has-no-bound.md)
- [Bug 1105: with no network, the client said that the station was busy](fixed/1105-station-busy-with-no-network.md)
- [Bug 1106: a stopped client's destinations waited 15 minutes](fixed/1106-a-stopped-client-tells-nobody.md)
- [Bug 1108: a blocked upload hears late that its relay's uplink is dead](fixed/1108-blocked-upload-hears-late.md)
- [Bug 1120: a program could answer the link through the tunnel](fixed/1120-a-program-answers-the-link-through-the-tunnel.md)
- [Bug 1121: after `down` and a reload, a bound socket reaches a made-up address](fixed/1121-a-bound-socket-reaches-a-retired-address.md)
- [Bug 1122: the block saw only the IP layer](fixed/1122-the-block-sees-only-the-ip-layer.md)
- [Bug 1123: after `down` and a reload, a UDP service ignores a made-up address](fixed/1123-a-service-is-silent-after-down-and-a-reload.md)
- [Bug 1124: with no `arp` family in nftables, the block was left half set](fixed/1124-no-block-without-an-arp-filter.md)
- [Bug 1125: the client keeps asking for `ipv4only.arpa` in the clear](fixed/1125-the-search-for-a-nat64-repeats.md)
- [Bug 1126: a page in the tunnel could embed a direct site](fixed/1126-a-page-embeds-a-direct-site.md)
- [Bug 1127: with a DNS service on the machine, the device reaches no direct site by name](fixed/1127-a-local-dns-service-hides-direct-sites.md)
- [Bug 1128: a page could use up the device's addresses](fixed/1128-a-page-uses-up-the-addresses.md)
- [Bug 1130: a tap that started from an old disk was ready too soon](fixed/1130-old-disk-lacks-a-relay.md)
- [Bug 1131: a tap that was catching up dropped a decoy's refusal](fixed/1131-empty-tap-dropped-a-refusal.md)
- [Bug 1152: a survey listed a site again whose table was deleted by hand](fixed/1152-survey-lists-a-deleted-site.md)
- [Bug 1155: `relay swap` failed right after the spare's restart](fixed/1155-swap-right-after-a-restart.md)
- [Bug 1156: `recover --from` can undo the other branch's removal of a node](fixed/1156-two-branches-undo-a-removal.md)
- [Bug 1157: another program's visits in HTTP/1.1 can be listed](fixed/1157-profile-does-not-name-its-program.md)
- [Bug 1160: a request went out after its program had given up](fixed/1160-request-of-a-program-that-gave-up.md)
- [Bug 1161: fields that `Connection` names were passed on](fixed/1161-fields-that-connection-names.md)
- [Bug 1162: one who was blocked in writing waited 15 minutes for its error](fixed/1162-blocked-writer-not-seen.md)
- [Bug 1163: a program that paused for 30 s lost the bytes before a reset](fixed/1163-paused-program-loses-bytes.md)
- [Bug 1170: one odd server hello told the client from Chromium and from curl](fixed/1170-odd-hellos-tell-the-client-from-curl.md)
- [Bug 1200: an `http://` upload that its site accepted at once was cut](fixed/1200-forced-close-cuts-an-upload.md)
- [Bug 1201: a slow writer got no error after a crash](fixed/1201-slow-writer-gets-no-error.md)
- [Bug 1202: a large POST still went out after its program had given up](fixed/1202-given-up-upload-goes-out.md)
- [Bug 1203: a dropped `102 Processing` made wget post again](fixed/1203-interim-answers-dropped.md)
- [Bug 1204: after `down`, one packet showed a neighbour that the client had run](fixed/1204-one-packet-shows-the-client-after-down.md)
- [Bug 1205: NTLM sign-in no longer works by the `http://` proxy (a cost that we keep)](fixed/1205-ntlm-by-http.md)
- [Bug 1220: a relay that was taken for dead keeps its destinations waiting](fixed/1220-returned-relay-is-not-told.md)
- [Bug 1221: a refused UDP association made finished uploads give way](fixed/1221-refused-association-cuts-uploads.md)
- [Bug 1222: an outage of the uplink cut uploads whose programs had closed](fixed/1222-uplink-outage-cuts-a-closed-upload.md)
- [Bug 1223: a relay that the decoys ignored reset a sound upload](fixed/1223-ban-resets-a-slow-upload.md)
- [Bug 1225: a working UDP session was moved to another server](fixed/1225-udp-session-is-moved.md)
- [Bug 1226: a tap that paused gave a paused relay up](fixed/1226-paused-tap-gives-a-paused-relay-up.md)
- [Bug 1227: a relay does not notice that one family of its uplink is dead](fixed/1227-one-family-of-the-uplink-dies.md)
- [Bug 1228: a short outage of the relay's uplink is blamed on the site](fixed/1228-a-blip-is-blamed-on-the-site.md)
- [Bug 1240: a spare relay of 0.5.0 kept an emptied tap dark](fixed/1240-old-spare-kept-a-tap-dark.md)
- [Bug 1241: `apply` leaves leases on if a listed node takes no orders](fixed/1241-leases-outlast-apply.md)
- [Bug 1242: an edit dropped a tap whose daemon did not answer](fixed/1242-edit-dropped-a-silent-tap.md)
- [Bug 1243: `recover --from` can drop a tap that is in use](fixed/1243-recover-from-drops-a-tap.md)
- [Bug 1244: a reused name let a stolen relay's id back in](fixed/1244-reused-name-let-an-old-id-in.md)
- [Bug 1245: `recover --from` deleted a node key that its advice needed](fixed/1245-recover-from-deleted-a-needed-key.md)
- [Bug 1300: a relay's own outage made it drop users who were there](fixed/1300-pause-sheds-present-users.md)
- [Bug 1301: an uplink's outage still cut slow uploads whose programs had closed](fixed/1301-slow-closed-upload-is-cut.md)
- [Bug 1302: stopping the client lost an upload that the relay had](fixed/1302-stop-cuts-a-finished-upload.md)
- [Bug 1303: more forged answers told the client from Chromium](fixed/1303-forged-answers-tell-the-client-from-chromium.md)
- [Bug 1304: one late ACK in TIME-WAIT told a refracted flow](fixed/1304-late-ack-in-time-wait.md)
- [Bug 1306: after an uplink's outage, a whole upload ended in a reset](fixed/1306-whole-upload-ends-in-a-reset.md)
- [Bug 1307: a paused relay lost its streams if one tap could not reach it](fixed/1307-paused-relay-and-a-parted-tap.md)
- [Bug 1308: a short outage of the uplink ended a UDP association](fixed/1308-a-short-outage-ended-an-association.md)
- [Bug 1309: a short outage of the uplink moved a working call](fixed/1309-a-short-outage-moved-a-call.md)
- [Bug 1310: a relay that the decoys ignored reset an upload whose server's kernel dropped bytes](fixed/1310-ban-resets-a-server-that-drops.md)
- [Bug 1311: a moment of network made the client misname an outage](fixed/1311-no-network-is-misnamed-after-a-blip.md)
- [Bug 1320: by `http://`, curl cut an upload that its site had accepted early](fixed/1320-curl-stops-an-accepted-upload.md)
- [Bug 1321: by `http://`, a download that its site cut was saved as whole](fixed/1321-a-cut-download-looks-whole.md)
- [Bug 1322: by `http://`, Node got no answer after an interim one](fixed/1322-interim-answers-break-node.md)
- [Bug 1323: wrong roots locked a user out if they proved any one decoy](fixed/1323-roots-of-a-useless-decoy.md)
- [Bug 1324: one stop counted as two, so no relay was told](fixed/1324-one-stop-counts-as-two.md)
- [Bug 1325: heads of empty fields cost 24 times their size](fixed/1325-small-fields-fill-the-memory.md)
- [Bug 1326: a page in Firefox reached `localhost` around the proxy](fixed/1326-firefox-reaches-localhost.md)
- [Bug 1327: after `down`, one packet shows a neighbour that the client has run](fixed/1327-a-broadcast-shows-the-client-after-down.md)
- [Bug 1328: the proxy's own 502 made `curl --retry` repeat a POST](fixed/1328-a-502-repeats-a-post.md)
- [Bug 1330: a search list sent every name to the provider](fixed/1330-a-search-list-takes-every-name.md)
- [Bug 1331: behind `ssh -L`, a POST went out after its program had given up](fixed/1331-given-up-post-behind-ssh.md)
- [Bug 1340: after a restore, a stolen relay was sent every new key](fixed/1340-restore-trusts-a-thief-who-answers.md)
- [Bug 1341: an edit dropped a relay that carried streams](fixed/1341-edit-drops-a-draining-relay.md)
- [Bug 1342: a command overwrote an edit that was saved while it ran](fixed/1342-command-overwrites-an-edit.md)
- [Bug 1343: a site's consent to POSTs outlived the survey that ended it](fixed/1343-consent-outlives-its-end.md)
- [Bug 1344: a survey's browser outlived Ctrl-C](fixed/1344-browser-outlives-its-survey.md)
- [Bug 1345: a client sent a removed site Chromium's hello and curl's requests](fixed/1345-withdrawn-site-keeps-the-old-persona.md)
- [Bug 1346: the recorder opened a batch of the old persona](fixed/1346-round-outlives-a-change-of-persona.md)
- [Bug 1347: an editor's copy undid a survey's new profile for 30 days](fixed/1347-older-copy-undoes-a-new-profile.md)
- [Bug 1348: a site that one edit dropped and the next put back was never surveyed again](fixed/1348-site-lost-to-the-surveys.md)
- [Bug 1349: a survey loaded files of a host that had opted out](fixed/1349-embedder-loads-an-opted-out-host.md)
- [Bug 1350: embedded hosts stayed listed if they outnumbered the sound sites](fixed/1350-opt-outs-count-as-our-fault.md)
- [Bug 1351: the daily survey listed a site that the operator had unlisted](fixed/1351-survey-relists-what-the-operator-unlisted.md)
- [Bug 1352: `recover` overwrote a profile that was learned again in place](fixed/1352-recover-overwrites-a-profile.md)
- [Bug 1353: the guide's spare dialled from its host's main address](fixed/1353-spare-loses-the-egress-address.md)
- [Bug 1354: a program aborted if it could not write its error](fixed/1354-full-log-aborts.md)
- [Bug 1360: bytes of an upload followed a gap](fixed/1360-bytes-follow-a-gap.md)
- [Bug 1364: a restart loses an upload that holds up a drain (no bug)](fixed/1364-unread-upload-and-a-restart.md)
- [Bug 1366: a gone client's destinations are reset late](fixed/1366-gone-clients-destinations-wait.md)
- [Bug 1367: a relay's cut lost uploads whose programs had closed](fixed/1367-cut-off-relay-loses-closed-uploads.md)
- [Bug 1380: a watch that reached the witness late was lost to a wiped tap](fixed/1380-watch-behind-a-wipe.md)
- [Bug 1400: a successor repeated an unanswered FIN for twice as long as Linux](fixed/1400-successor-repeats-a-fin-too-long.md)
- [Bug 1401: a successor forgot an MSS that ICMP had lowered](fixed/1401-successor-forgets-a-lowered-mss.md)
- [Bug 1402: a successor could ask for an archived packet for ever](fixed/1402-recall-asks-for-ever.md)
- [Bug 1403: one handshake made a decoy probe its MTU for all users](fixed/1403-one-handshake-set-mtu-probing.md)
- [Bug 1420: a tap that was cut off while it caught up dropped a new connection's SYNs (fixed)](fixed/1420-catching-up-tap-ate-syns.md)
- [Bug 1421: a relay whose clock had stood still made a wiped tap forget a living flow (fixed)](fixed/1421-stopped-clock-made-flows-young.md)
- [Bug 1423: packets were early or late after a clock had stood still or drifted (fixed)](fixed/1423-wrong-times-after-a-stopped-clock.md)
- [Bug 1424: a watch erased a closed flow's entry, and its decoy was heard (fixed)](fixed/1424-a-watch-erased-a-closed-entry.md)
- [Bug 1425: an owner left a gap if its gate lost link and backplane together (fixed)](fixed/1425-gap-behind-a-silent-gate.md)
- [Bug 1426: the window could shrink at a handoff (fixed)](fixed/1426-window-shrank-at-the-handoff.md)
- [Bug 1431: the simulator excused plain flows that a tap held for good (fixed)](fixed/1431-dark-link-excused-held-flows.md)
- [Bug 1432: a lost tap's route group got under half of its pages (ended with leases)](fixed/1432-lost-taps-group-stayed-slow.md)
- [Bug 1433: handoffs went on 6 and 8 s after a tap's outage began (ended with leases)](fixed/1433-handoffs-resumed-late.md)
- [Bug 1450: `recover` could still lose an opt-out or a profile](fixed/1450-recover-loses-opt-outs-and-profiles.md)
- [Bug 1451: old profiles keep faults that have been mended](fixed/1451-old-profiles-keep-mended-faults.md)
- [Bug 1453: a survey kept a dead or unlearnable site listed for good](fixed/1453-survey-keeps-a-dead-site.md)
- [Bug 1455: a killed census left clients' handshakes in the tap's memory](fixed/1455-killed-census-leaves-handshakes.md)
- [Bug 1457: a server without SACK that remembers reordering was misjudged](fixed/1457-no-sack-and-reordering.md)
- [Bug 1458: an upgrade stopped service, and swaps failed](fixed/1458-upgrade-outage-and-failed-swaps.md)
- [Bug 1473: a relay's trouble passes for the destination's](fixed/1473-a-relays-trouble-passes-for-the-destinations.md)
- [Bug 1476: an outage that ends just before a lookup still moves a call](fixed/1476-an-outage-that-ends-just-before-a-lookup.md)
- [Bug 1500: a probe's threads corrupted the heap](fixed/1500-probes-corrupt-the-heap.md)
- [Bug 1501: one damaged root certificate hid all later ones](fixed/1501-a-damaged-root-hides-the-rest.md)
- [Bug 1502: the client read state that later state had replaced](fixed/1502-state-that-should-have-gone.md)
- [Bug 1503: the search for a NAT64 held up a stop](fixed/1503-a-nat64-lookup-holds-up-a-stop.md)
- [Bug 1507: Chromium's timer frames came at wrong times (fixed)](fixed/1507-timer-frames-at-wrong-times.md)
- [Bug 1509: peers that had left used up a tap's 4,096 places (fixed)](fixed/1509-a-tap-knows-4096-peers.md)
- [Bug 1511: errors were garbled on Windows](fixed/1511-garbled-errors-on-windows.md)
- [Bug 1512: the lab's censor took two bytes of a page for an alert](fixed/1512-two-bytes-read-as-an-alert.md)
- [Bug 1520: a new stream's deadline moved, and the line has no bound](fixed/1520-a-deadline-that-moved.md)
- [Bug 1529: a small seat spent its flows on decoys that lead to no relay](fixed/1529-a-small-seat-wasted-its-flows.md)
- [Bug 1540: the promise check could not see a client dial the origin](fixed/1540-the-check-could-not-see-a-direct-dial.md)
- [Bug 1541: a client that was killed as it dialled left the site a clean end](fixed/1541-a-kill-in-a-dial-is-a-clean-end.md)
- [Bug 1542: the checker convicted the real decoy's packets after a change of route](fixed/1542-detoured-packets-lose-their-mark.md)
- [Bug 1543: the whole device could not serve a link-local name server](fixed/1543-link-local-name-server.md)
- [Bug 1546: a station with the guide's captured persona could survey no site](fixed/1546-a-captured-curl-could-not-survey.md)
- [Bug 1547: after an outage, a narrow user's smallest streams waited over a minute](fixed/1547-small-streams-wait-after-an-outage.md)
- [Bug 1548: a client took a plain outage for a ban of bursts](fixed/1548-an-outage-was-taken-for-a-ban.md)
- [Bug 1600: one outbound ICMP error found a user](fixed/1600-an-outbound-error-finds-users.md)
- [Bug 1601: one BFD packet had a sound tap's users reset](fixed/1601-one-bfd-packet-resets-users.md)
- [Bug 1603: a tap that was catching up dropped ordinary flows that cross it the other way](fixed/1603-the-other-way-is-dropped.md)
- [Bug 1610: a closed program's upload was lost in a relay's long cut](fixed/1610-a-long-cut-loses-a-spared-upload.md)
- [Bug 1611: two kinds of closed upload were lost in a relay's cut](fixed/1611-closed-uploads-that-are-not-spared.md)
- [Bug 1612: wanted short writes were withdrawn](fixed/1612-wanted-writes-are-withdrawn.md)
- [Bug 1613: a relay dropped an upload that a slow server was still reading](fixed/1613-a-leftover-is-cut-while-it-moves.md)
- [Bug 1614: a relay's cut of 10 s lost acknowledged bytes](fixed/1614-a-spared-upload-costs-another-its-bytes.md)
- [Bug 1615: an upload from before an outage was withdrawn](fixed/1615-an-earlier-upload-is-withdrawn.md)
- [Bug 1620: by `http://`, one site answered for another](fixed/1620-one-site-answers-for-another.md)
- [Bug 1621: a second 100 doubled an upload](fixed/1621-a-second-100-doubles-an-upload.md)
- [Bug 1622: after an early 2xx, the next POST failed](fixed/1622-the-next-post-meets-a-close.md)
- [Bug 1623: a search list made a blocked name direct](fixed/1623-a-search-list-makes-a-name-direct.md)
- [Bug 1624: the client dropped a search domain that glibc uses](fixed/1624-a-search-domain-that-the-client-drops.md)
- [Bug 1630: `recover` drops a tap that nobody removed](fixed/1630-recover-drops-a-tap-for-a-gap.md)
- [Bug 1631: `recover` replaces a running station's sound backplane key](fixed/1631-recover-replaces-a-sound-key.md)
- [Bug 1632: a fault of the operator's machine unlists sound sites one after another](fixed/1632-own-fault-unlists-sites-in-turn.md)
- [Bug 1633: a refused swap shuts the spare](fixed/1633-a-refused-swap-shuts-the-spare.md)
- [Bug 1634: a dead site that was listed by hand keeps one with a closed robots.txt listed](fixed/1634-a-dead-site-keeps-another-listed.md)
- [Bug 1635: a site that is put off is never unlisted](fixed/1635-a-site-is-put-off-for-good.md)
- [Bug 1700: a closed upload was lost in a relay's cut if its program had read a byte](fixed/1700-an-answered-upload-is-lost-in-a-cut.md)
- [Bug 1701: a closed upload was not spared in a cut that came a minute later](fixed/1701-a-cut-a-minute-after-the-close.md)
- [Bug 1702: a half-close hid a dead uplink from its program](fixed/1702-a-half-close-hides-a-dead-uplink.md)
- [Bug 1703: closed uploads died in their programs' kernel](fixed/1703-closed-uploads-die-in-the-kernel.md)
- [Bug 1704: a blip of the uplink with ICMP errors was blamed on the site](fixed/1704-a-blip-is-blamed-on-the-site.md)
- [Bug 1705: one failed tap made a full relay drop users who were there](fixed/1705-a-failed-tap-sheds-present-users.md)
- [Bug 1706: stopping the client lost uploads at a relay that was 80% full](fixed/1706-a-stop-loses-uploads-at-a-crowded-relay.md)
- [Bug 1707: a direct site's refusal came as "unreachable"](fixed/1707-a-direct-refusal-has-the-wrong-code.md)
- [Bug 1720: by `http://`, a POST that got no answer was "200 OK" in Chromium](fixed/1720-an-unanswered-post-is-200.md)
- [Bug 1721: by `http://`, an early 303 cut a Node program's upload](fixed/1721-an-early-303-cuts-an-upload.md)
- [Bug 1722: by `http://`, an early answer lacks its last byte if the site resets](fixed/1722-the-held-byte-is-lost-at-a-reset.md)
- [Bug 1723: spare decoys went stale](fixed/1723-spares-go-stale.md)
- [Bug 1724: two wrong dates made the client forget the day's cap](fixed/1724-two-wrong-dates-forget-the-cap.md)
- [Bug 1726: by `http://`, Java posted twice after a 102 and a reset](fixed/1726-java-posts-twice-after-a-102.md)
- [Bug 1740: an edit dropped a relay that the operator could not reach for a moment](fixed/1740-an-edit-drops-an-unreached-relay.md)
- [Bug 1741: users went on uploading to a site whose consent had ended](fixed/1741-uploads-outlive-the-consent.md)
- [Bug 1742: a node with a full disk did not obey `drain` once it had missed another file](fixed/1742-a-full-node-takes-no-drain.md)
- [Bug 1744: the upgrade's new probe took every site out of the surveys' care](fixed/1744-the-upgrades-probe-ends-the-surveys-care.md)
- [Bug 1745: a recorder of 0.5.0 ran on through the upgrade, and ended an opt-out](fixed/1745-an-old-recorder-ends-an-opt-out.md)
- [Bug 1746: after a restore, an opt-out did not stop the recorder](fixed/1746-the-recorder-outlives-a-restore.md)
- [Bug 1747: `recover --from` silently dropped the other branch's tap](fixed/1747-recover-drops-the-other-branchs-tap.md)
- [Bug 1748: the first survey after the upgrade listed a site that the operator had unlisted](fixed/1748-the-first-survey-relists-a-site.md)
- [Bug 1760: after a replayed handshake, a relay answered for a decoy that had a socket (fixed)](fixed/1760-a-replayed-handshake.md)
- [Bug 1761: a dead flow drew no reset if its client had over 256 KiB in flight (fixed)](fixed/1761-no-reset-behind-a-long-flight.md)
- [Bug 1762: a successor that had just started left a gap (fixed)](fixed/1762-a-new-successor-left-a-gap.md)
- [Bug 1780: a request arrived after its program had been reset](fixed/1780-a-request-arrives-after-its-error.md)
- [Bug 1800: refused flows passed for a censor's freeze](fixed/1800-refused-flows-set-a-horizon.md)
- [Bug 1841: a test of direct streams waited for a reset that the lab had lost](fixed/1841-a-test-waits-for-a-lost-reset.md)
- [Bug 1860: a new persona's visits could follow the old one's hello](fixed/1860-visits-overtake-their-persona.md)
- [Bug 1861: a retired key stayed on a disk that had been full](fixed/1861-a-retired-key-stays-on-a-full-disk.md)
- [Bug 1862: a survey between a restore and `recover` visited sites that had withdrawn](fixed/1862-a-restored-folder-surveys-withdrawn-sites.md)
- [Bug 1863: a spare kept the egress address that its host had given up](fixed/1863-a-spare-keeps-the-old-egress-address.md)
- [Bug 1864: a stall let Reno without SACK pass for CUBIC](fixed/1864-a-stall-passes-reno.md)
- [Bug 1880: stalled uploads gave way in a nearly full tunnel, though no stream waited](fixed/1880-uploads-give-way-in-a-nearly-full-tunnel.md)
- [Bug 1920: the demo failed on a bare Debian 12](fixed/1920-the-demo-needs-openssl.md)
- [Bug 1921: a successor held back its own resets (fixed)](fixed/1921-a-gate-sends-no-reset.md)
- [Bug 1930: `down` after an upgrade retired no address](fixed/1930-down-after-an-upgrade-retires-nothing.md)
- [Bug 1931: a taken second port stopped the whole client](fixed/1931-a-busy-next-port-stops-the-client.md)
- [Bug 1932: a lost DNS answer passed for "no NAT64"](fixed/1932-a-lost-answer-passes-for-no-nat64.md)
- [Bug 1933: a link's name made a firewall's reload leak](fixed/1933-a-links-name-kills-the-holder.md)
- [Bug 1934: a full disk at the first `up` made every later one fail](fixed/1934-a-full-disk-leaves-a-damaged-count.md)
- [Bug 1935: a DNS service with a link-local upstream found no direct site](fixed/1935-a-link-local-upstream-loses-its-link.md)
- [Bug 1940: a ban by resets hides a site's refusal](fixed/1940-a-ban-by-resets-hides-refusals.md)
- [Bug 1941: a ban in one family ends associations that only send](fixed/1941-a-ban-in-one-family-ends-associations.md)
- [Bug 1942: connections within a relay's host forbade a sound site](fixed/1942-local-connections-forbade-a-site.md)
- [Bug 1943: a masquerading NAT still leads to a relay's host](fixed/1943-a-masquerade-hides-a-loop.md)
- [Bug 1944: two forged SYNs let an ended flow's decoy be heard](fixed/1944-two-syns-unsilence-an-ended-flow.md)
- [Bug 1951: by `http://`, an early 302 was lost if the site then reset](fixed/1951-an-early-redirection-is-lost.md)
- [Bug 1953: after a 102, a relay's crash became a 520 that blamed the site](fixed/1953-a-relays-crash-is-a-520.md)
- [Bug 1954: an unseen uploader hears late that its relay has lost power](fixed/1954-an-unseen-uploader-waits-after-a-power-loss.md)
- [Bug 1960: an interrupted survey ended a consent, and kept its POSTs listed](fixed/1960-an-interrupted-survey-keeps-posts.md)
- [Bug 1961: `decoy remove` made the station forget that a consent had ended](fixed/1961-a-removal-drops-a-consents-marks.md)
- [Bug 2000: refused streams kept a relay full](fixed/2000-refused-streams-keep-a-relay-full.md)
- [Bug 2001: connections to a paused relay's control port reset its users](fixed/2001-a-full-accept-queue-looks-like-death.md)
- [Bug 2002: a relay that one tap still hears is given up](fixed/2002-a-relay-that-one-tap-hears-is-given-up.md)
- [Bug 2020: by `http://`, Java posted twice after a 102 and a relay's crash](fixed/2020-java-posts-twice-after-a-crash.md)
- [Bug 2021: a DNS service that binds a link resolves nothing](fixed/2021-a-bound-dns-service-resolves-nothing.md)
- [Bug 2022: a SYN from a used decoy draws a reset](fixed/2022-a-syn-from-a-decoy-draws-a-reset.md)
- [Bug 2023: after an upgrade's `down`, one ping shows that the client ran](fixed/2023-down-after-an-upgrade-shows-to-one-ping.md)
- [Bug 2024: by `http://`, a sloppy chunk line made wget post again](fixed/2024-a-sloppy-chunk-line-repeats-a-post.md)
- [Bug 2025: unfinished heads grew the client without a useful bound](fixed/2025-unfinished-heads-grow-the-client.md)
- [Bug 2027: on a full disk the whole device resolves no name](fixed/2027-a-full-disk-resolves-no-name.md)
- [Bug 2040: `recover --from` revives an ended consent](fixed/2040-recover-revives-a-consent.md)
- [Bug 2041: a restored folder that reaches no node surveys a site that has opted out](fixed/2041-a-restored-folder-surveys.md)
- [Bug 2042: a spare does not follow a drained relay's egress address](fixed/2042-a-spare-does-not-follow.md)
- [Bug 2043: `recover` gives advice that cannot work](fixed/2043-recover-advises-a-relay.md)
- [Bug 2044: the check refuses a sound CUBIC site without SACK](fixed/2044-a-sound-site-without-sack.md)
- [Bug 2045: the first survey after the upgrade lists a site that was unlisted by hand](fixed/2045-the-upgrade-relists.md)
- [Bug 2046: the upgrade stopped a station with one tap for 270 s](fixed/2046-upgrade-of-a-lone-tap.md)
- [Bug 2101: a first owner's timestamp fitted no socket (fixed)](fixed/2101-a-break-in-a-timestamp.md)
- [Bug 2120: a shard miscounted its streams after some had given way](fixed/2120-streams-that-gave-way-are-miscounted.md)
- [Bug 2121: absent users were shed for someone who was refused all the same](fixed/2121-shed-for-one-who-is-refused.md)
- [Bug 2122: a leftover that lacked only its FIN never gave way](fixed/2122-a-lone-fin-never-gives-way.md)
- [Bug 2140: VLAN tags took packets past the block](fixed/2140-vlan-tags-pass-the-block.md)
- [Bug 2141: `--listen` at port 65535 gave direct sites a random port](fixed/2141-no-port-follows-the-last.md)
- [Bug 2150: an ACK to an ended flow draws a reset for 15 minutes](fixed/2150-an-ended-flow-draws-resets-for-15-minutes.md)
- [Bug 2160: a server's larger initial window was learned as 10](fixed/2160-a-larger-initial-window-is-learned-as-ten.md)
- [Bug 2182: the lab's censor gave its verdict before it had read the answer](fixed/2182-the-labs-censor-fell-behind.md)
- [Bug 2200: by `http://`, an early 301 hung curl](fixed/2200-an-early-301-hung-curl.md)
- [Bug 2201: stalled uploads give way for a stream that is refused anyway](fixed/2201-uploads-give-way-for-a-refused-stream.md)
- [Bug 2301: an end waited over a minute for its error (fixed)](fixed/2301-a-destination-waited-a-minute-for-its-error.md)
- [Bug 3000: after an outage of a relay's uplink, a request was done twice](fixed/3000-a-request-is-done-twice-after-a-dead-uplink.md)
- [Bug 3001: a request for `localhost` hid a relay's dead resolver](fixed/3001-localhost-hid-a-dead-resolver.md)
- [Bug 3002: by `http://`, a request that was done drew a 520](fixed/3002-a-520-for-a-sloppy-head.md)
- [Bug 3100: the client's package cannot be installed on Debian 13 (fixed)](fixed/3100-the-clients-package-needs-debian-12.md)
- [Bug 3101: with no argument, the client ignored its stored bundle](fixed/3101-the-stored-bundle-is-ignored.md)
- [Bug 3102: a bundle was refused if it was copied with other text](fixed/3102-a-greeting-spoils-a-bundle.md)
- [Bug 3103: no alert when all decoys were blocked](fixed/3103-no-alert-when-all-decoys-are-blocked.md)
- [Bug 3104: an outdated relay looked healthy](fixed/3104-an-outdated-relay-looks-healthy.md)
- [Bug 3105: wrong advice after `stop`](fixed/3105-wrong-advice-after-stop.md)
- [Bug 3106: a lone user's downloads were cut on a poor link](fixed/3106-slow-downloads-were-cut.md)
- [Bug 3200: a download takes all of a NAT's ports (fixed)](fixed/3200-a-download-takes-all-of-a-nats-ports.md)
- [Bug 3201: an untapped link in a bundle was taken for overload (fixed)](fixed/3201-an-untapped-link-was-taken-for-overload.md)
- [Bug 3202: a decoy's reboot was taken for a censor's ban (fixed)](fixed/3202-a-reboot-was-taken-for-a-ban.md)
- [Bug 3203: cover fills a slow uplink (fixed)](fixed/3203-cover-fills-a-slow-uplink.md)
- [Bugs 3204 and 3207: dead addresses and name servers were tried first, every time](fixed/3204-dead-addresses-were-tried-first.md)
- [Bugs 3205 and 3206: a user's exit address changed with no fault](fixed/3205-a-users-exit-address-changed.md)
- [Bug 3208: the client's own DNS query neither retried by TCP nor failed over](fixed/3208-own-query-neither-retries-nor-fails-over.md)
- [Bug 3209: a user's `--disable-features=` undid the launcher's](fixed/3209-a-users-switch-undoes-the-launchers.md)
- [Bug 3210: marks that do not show made a password another one](fixed/3210-unseen-marks-change-a-password.md)
- [Bug 3211: marks that do not show spoiled a rule for a direct site](fixed/3211-unseen-marks-spoil-a-rule.md)
- [Bug 3460: under Wine, a killed client's program now and then got no reset](fixed/3460-wine-keeps-a-killed-clients-socket.md)
- [Bug 3470: a relay that is removed while it runs delivers a request after its error](fixed/3470-a-removed-relay-delivers-after-the-error.md)
- [Bug 3471: the relay's own probes reset streams behind a dead uplink](fixed/3471-probes-reset-streams-behind-a-dead-uplink.md)
- [Bug 3490: a flow that had met a queue was answered sooner than its decoy could](fixed/3490-a-queued-flow-is-answered-too-soon.md)
- [Bug 3491: a queue on a rare longer path can drain into a shorter one](fixed/3491-a-queue-on-a-rare-longer-path.md)
- [Bug 3492: after a long cut, a relay heard of a reset late or never](fixed/3492-a-returned-relay-is-told-late.md)
- [Bug 3493: four streams broke the rule of 60 s in `egress` (fixed)](fixed/3493-streams-wait-on-after-a-dead-uplink.md)
- [Bug 3680: a search for a NAT64 passed for a leak](fixed/3680-a-search-for-a-nat64-passed-for-a-leak.md)
- [Bug 3681: a plain WebSocket is no real visit (fixed)](fixed/3681-a-plain-socket-is-no-real-visit.md)
- [Bug 3700: the visitors' lookups passed for a leak](fixed/3700-the-visitors-lookups-passed-for-a-leak.md)
- [Bug 3720: a session that BIRD lacks kept the hook from taking any link back](fixed/3720-a-deleted-session-stopped-the-hook.md)
- [Bug 3721: an owner acknowledged less than its decoy had, and the flow hung](fixed/3721-an-owner-acknowledged-less-than-its-decoy.md)
- [Bug 3722: ordinary flows lost packets as a warden opened a link](fixed/3722-ordinary-packets-lost-as-a-link-opens.md)
- [Bug 3800: an idle relay seemed late](fixed/3800-an-idle-relay-seemed-late.md)
- [Bug 3801: pages slowed down more than they had when a relay's host was disturbed](fixed/3801-pages-slow-more-on-a-disturbed-host.md)
- [Bug 3830: in a crisis, chats on heavy decoys fill the backplane](fixed/3830-chats-on-heavy-decoys-fill-the-backplane.md)
- [Bug 3840: a hello that was late on the backplane showed too short a trip](fixed/3840-a-late-hello-showed-a-short-trip.md)
- [Bug 3860: a plain upload was no form (fixed)](fixed/3860-a-plain-upload-was-no-form.md)
- [Bug 3900: a damaged bundle was not asked for again (fixed)](fixed/3900-a-damaged-bundle-was-not-asked-for-again.md)
- [Bug 3920: a flow closed instead of sending its offer](fixed/3920-a-flow-closed-instead-of-sending-its-offer.md)
- [Bug 3961: idle connections use up a user's only decoy (fixed)](fixed/3961-idle-connections-use-up-a-decoy.md)
- [Bug 3963: a direct site's lost reset took just over a minute (fixed)](fixed/3963-a-lost-reset-took-a-minute.md)
- [Bug 3964: after an outage of the uplink, a destination got a reset for a FIN (fixed)](fixed/3964-a-fin-became-a-reset-after-an-outage.md)
- [Bug 3965: a client's repeat just before a renewal ended a long flow (fixed)](fixed/3965-a-repeat-before-a-renewal-ended-a-long-flow.md)
- [Bug 3969: a destination still got an error for a FIN after an outage of the uplink (fixed)](fixed/3969-a-fin-is-still-lost-after-an-outage.md)
- [Bug 3980: a visit ended with an alert if its tunnel ended during the claim](fixed/3980-a-tunnel-ends-during-a-claim.md)
- [Bug 3981: one route group's full link did not make a shard ration](fixed/3981-one-groups-queue-is-hidden.md)
- [Bug 3990: `status` asked about NATs in the middle of an upgrade](fixed/3990-status-asked-about-nats-too-soon.md)
- [Bug 4010: `lab-web`'s slowest pages take a fifth longer than with 5b999a08 (fixed)](fixed/4010-slowest-pages-got-slower.md)
- [Bug 4011: an upload takes about a tenth more wire than with 5b999a08 (fixed)](fixed/4011-uploads-take-more-wire.md)
- [Bug 5000: a program closed in a dead uplink, and its site never got the FIN (fixed)](fixed/5000-a-fin-is-lost-in-a-dead-uplink.md)
- [Bug 5001: a relay with no route lost streams after two minutes, not 15 (fixed)](fixed/5001-a-relay-with-no-route-loses-streams-early.md)
- [Bug 5002: an upload was cut if a site that had half-closed paused for 15 minutes (fixed)](fixed/5002-an-upload-is-cut-behind-a-shut-window.md)
- [Bug 5003: a clean close became a reset, and netcat lost the end of a file (fixed)](fixed/5003-a-clean-close-becomes-a-reset.md)
- [Bug 5004: a hung relay's kernel delivered a request after its error (fixed)](fixed/5004-a-hung-relay-delivers-after-the-error.md)
- [Bug 5005: in a one-way outage, a request was done after its error (fixed)](fixed/5005-a-request-was-done-after-its-error-in-a-one-way-outage.md)
- [Bug 5100: the hook kept a working link closed while the carrier had no other way (fixed)](fixed/5100-a-working-link-stayed-closed.md)
- [Bug 5101: with its warden dead, a station was worse off than with none (fixed)](fixed/5101-a-dead-warden-left-no-witness.md)
- [Bug 5102: a warden that had lost touch with its hook answered for an open link (fixed)](fixed/5102-a-warden-stood-in-for-an-open-link.md)
- [Bug 5103: the hook said `closed` of a link that another route crossed again (fixed)](fixed/5103-a-closed-link-carried-a-route-again.md)
- [Bug 5104: the outage of a tap that no route crosses resets long flows (fixed)](fixed/5104-an-idle-taps-outage-resets-long-flows.md)
- [Bug 5105: flows on a bundle's longer members are answered too soon (fixed)](fixed/5105-a-bundles-longer-member-is-answered-too-soon.md)
- [Bug 5106: a session with no routes kept the warden from closing any link (fixed)](fixed/5106-a-session-without-routes-disarmed-the-warden.md)
- [Bug 5200: closing the browser undid "Erase everything"](fixed/5200-closing-the-browser-undid-the-wipe.md)
- [Bug 5201: the client deleted the user's own files](fixed/5201-the-client-deleted-the-users-files.md)
- [Bug 5203: the device gave UDP answers the wrong source](fixed/5203-udp-answers-had-the-wrong-source.md)
- [Bug 5204: a program could crash if it exited while its client ran](fixed/5204-an-exit-with-a-running-client-crashed.md)
- [Bug 5205: a parent's device lost resets beyond 500](fixed/5205-a-parents-device-lost-resets.md)
- [Bug 5206: a forked child swallowed resets, and kept the state locked](fixed/5206-a-forked-child-swallowed-resets.md)
- [Bug 5207: a `chdir` moved the state, and renewed the cap](fixed/5207-a-chdir-moved-the-state.md)
- [Bug 5208: a stop was blamed on the daily cap (fixed)](fixed/5208-a-stop-was-blamed-on-the-cap.md)
- [Bug 5209: visited names stayed in the desktop's log](fixed/5209-visited-names-stayed-in-the-desktops-log.md)
- [Bug 5210: a lowered cap left destinations waiting (fixed)](fixed/5210-a-lowered-cap-left-destinations-waiting.md)
- [Bug 5211: a message that held a whole link was refused](fixed/5211-a-whole-link-in-a-message-was-refused.md)
- [Bug 5212: `refract-browser --keep-profile` alone was refused](fixed/5212-keep-profile-alone-was-refused.md)
- [Bug 5300: draining a group's only tap, as told, let decoys be heard](fixed/5300-draining-the-only-tap.md)
- [Bug 5301: `drain` passed a tap that carried only the way back](fixed/5301-drain-passed-the-way-back.md)
- [Bug 5302: `roll --routes` put routes back on a tap that the operator had drained](fixed/5302-routes-onto-a-drained-tap.md)
- [Bug 5303: a corrected `roll` routed traffic onto a detached tap](fixed/5303-routes-onto-a-detached-tap.md)
- [Bug 5304: a leftover `.roll` made the next upgrade do nothing](fixed/5304-leftover-note-of-a-roll.md)
- [Bug 5305: `roll` spread a bad upgrade to every relay](fixed/5305-bad-upgrade-spread.md)
- [Bug 5306: two rolls at once cut streams](fixed/5306-two-rolls-at-once.md)
- [Bug 5308: `set warden0 taps` took a slip, and dropped a closed link (also 5107)](fixed/5308-set-dropped-a-closed-link.md)
- [Bug 5309: one change under a wrong date blocked every later bundle](fixed/5309-wrong-date-jammed-bundles.md)
- [Bug 5310: an interrupted `drain` left a busy tap draining](fixed/5310-interrupted-drain.md)
- [Bug 5311: `roll` undid a `drain` that was given meanwhile](fixed/5311-roll-undid-a-drain.md)
- [Bug 5312: after naming a skipped node, `roll` started over](fixed/5312-roll-started-over.md)
- [Bug 5313: a restored folder crawled a site that had opted out, and invited users to it](fixed/5313-restored-folder-crawled-a-site.md)
- [Bug 5314: moving `bundle.txt` away raised the profile version](fixed/5314-moved-bundle-raised-the-version.md)
- [Bug 5315: `export-new` forgot a node whose export had failed](fixed/5315-export-new-forgot-a-node.md)
- [Bug 5316: `decoy count` made old recordings look new](fixed/5316-count-reset-the-age.md)
- [Bug 5317: `roll` could not restart the nodes after `key replace-backplane`](fixed/5317-roll-after-a-theft.md)
- [Bug 5318: a survey relisted a site that the operator had set `unlisted`](fixed/5318-survey-relisted-a-site.md)
- [Bug 5400: users' UDP sockets took the resolver's ports (fixed)](fixed/5400-udp-sockets-took-the-resolvers-ports.md)
- [Bug 5401: a new bundle filled a nearly idle relay (fixed)](fixed/5401-a-new-bundle-filled-the-relay.md)
- [Bug 5402: after a drain or a short outage, a relay locked its own users out (fixed)](fixed/5402-a-resumed-relay-locked-its-users-out.md)
- [Bug 5403: ended flows filled a relay that did not ration](fixed/5403-ended-flows-fill-a-relay-that-does-not-ration.md)
- [Bug 5404: a tunnel buffered four times its limit](fixed/5404-a-tunnel-buffered-more-than-its-limit.md)
- [Bug 5405: a tap takes fewer shards than it has places (fixed)](fixed/5405-a-tap-takes-fewer-shards-than-promised.md)
- [Bug 5500: an upload beside a download waits for its ports (fixed)](fixed/5500-an-upload-waits-for-a-downloads-ports.md)
- [Bug 5501: an upload that follows a download crawls (fixed)](fixed/5501-an-upload-after-a-download-crawls.md)
- [Bug 5502: with long-lived graceful restart, the hook never closed a dead link (fixed)](fixed/5502-stale-routes-kept-a-link-open.md)
- [Bug 5505: with a full log pipe, the client ignored SIGTERM](fixed/5505-a-full-log-pipe-blocked-the-stop.md)
- [Bug 5506: a download in pieces ignores the budget of ports (fixed)](fixed/5506-a-download-in-pieces-takes-all-ports.md)
- [Bug 5507: servers give up on hellos that wait in the client (fixed)](fixed/5507-servers-give-up-on-queued-hellos.md)
- [Bug 5600: a tag waited 5 ms on its way to the shard (fixed)](fixed/5600-a-tag-waits-for-the-kernels-tick.md)
- [Bug 5601: a shard took its host's stalls for load](fixed/5601-a-shard-takes-stalls-for-load.md)
- [Bug 5602: a gate that was 10 ms overdue was given up (fixed)](fixed/5602-a-stalled-gate-is-given-up.md)
- [Bug 5700: the hook started BGP sessions that the carrier had shut (fixed)](fixed/5700-the-hook-started-sessions-that-were-shut.md)
- [Bug 5701: `RefractHandoffsFall` never fired at Prometheus's default interval](fixed/5701-handoffs-fall-never-fired.md)
- [Bug 5702: a link that the carrier took back for good was drained again at once (fixed)](fixed/5702-a-link-taken-back-was-drained-again.md)
- [Bug 5703: the hook could not serve taps whose names have capitals (fixed)](fixed/5703-the-hook-could-not-serve-taps-with-capitals.md)
- [Bug 5704: a warden was ready though its hook could not reach BIRD (fixed)](fixed/5704-ready-though-the-hook-could-not-reach-bird.md)
- [Bug 5850: a download that was opened went around the proxy](fixed/5850-an-opened-download-went-around-the-proxy.md)
- [Bug 5851: a site's shortcut had no proxy, and the launcher then joined it](fixed/5851-a-sites-shortcut-had-no-proxy.md)
- [Bug 5852: Firefox wrote each download's address to the disk](fixed/5852-firefox-wrote-downloads-addresses-to-the-disk.md)
- [Bug 5853: a mail program kept the closed browser's history](fixed/5853-a-mail-program-kept-the-history.md)
- [Bug 5901: a limit that was typed the Russian way was refused](fixed/5901-a-limit-typed-the-russian-way-was-refused.md)
- [Bug 5905: a damaged stored invitation blocked a good one](fixed/5905-a-damaged-invitation-blocked-a-good-one.md)
- [Bug 5906: "Users online" was far too high after an outage](fixed/5906-users-online-too-high.md)
- [Bug 5907: the decoy table looked healthy while all relays were dead](fixed/5907-decoy-table-looked-healthy.md)
- [Bug 5908: the page showed yesterday's count as today's](fixed/5908-yesterdays-count-was-shown-as-todays.md)
- [Bug 5950: flows that died together got a good decoy shunned (fixed)](fixed/5950-lost-flows-shun-good-decoys.md)
- [Bug 5951: lost acknowledgements halt a download (fixed)](fixed/5951-lost-acks-halt-a-download.md)
- [Bug 6000: after a restart with fewer shards, the other shards' streams got no error (fixed)](fixed/6000-streams-of-a-shard-that-was-left-out-hung.md)
- [Bug 6001: behind a backplane that it knows to be too narrow, a relay still takes flows (fixed)](fixed/6001-a-narrow-backplane-hangs-the-flows-it-takes.md)
- [Bug 6002: one tap's lossy cable makes an idle relay ration other route groups (fixed)](fixed/6002-one-lossy-cable-rations-other-groups.md)
- [Bug 6020: a fixed UDP port stayed with a dead relay](fixed/6020-a-fixed-port-stayed-with-a-dead-relay.md)
- [Bug 6021: a stop left the programs of a parent's device waiting](fixed/6021-a-stop-left-a-parents-programs-waiting.md)
- [Bug 6022: a restart left the programs of a parent's device waiting](fixed/6022-a-restart-left-a-parents-programs-waiting.md)
- [Bug 6023: a second lookup moved a running call to another server](fixed/6023-a-second-lookup-moved-a-call.md)
- [Bug 6024: a three-minute outage reset idle direct streams](fixed/6024-an-outage-reset-idle-direct-streams.md)
- [Bug 6025: a direct site with an IPv6 address got 4 s to answer](fixed/6025-a-dual-stack-direct-site-got-four-seconds.md)
- [Bug 6026: a kill gave the daily cap back](fixed/6026-a-kill-gave-the-daily-cap-back.md)
- [Bug 6027: on a slow disk the notes queued up, and a stop waited for all](fixed/6027-a-slow-disk-held-the-stop.md)
- [Bug 6028: on a slow disk one lookup stopped the whole client](fixed/6028-a-slow-disk-stopped-the-device.md)
- [Bug 6029: a client that ended with its device told no relay](fixed/6029-a-removed-device-told-no-relay.md)
- [Bug 6030: children inherited the library's descriptors](fixed/6030-children-inherited-the-librarys-descriptors.md)
- [Bug 6031: behind a local DNS service, a direct name with no dot was not found](fixed/6031-a-short-direct-name-failed-behind-a-dns-service.md)
- [Bug 6032: with a private TMPDIR, `refract-device up` started no client](fixed/6032-a-private-tmpdir-failed-up.md)
- [Bug 6033: a paused client lost the device's streams](fixed/6033-a-paused-client-lost-the-devices-streams.md)
- [Bug 6034: the device forgot a UDP socket after 150 s](fixed/6034-the-device-forgot-a-udp-socket-early.md)
- [Bug 6035: one made-up address led to several servers](fixed/6035-one-made-up-address-led-to-several-servers.md)
- [Bug 6040: `key rotate` made a key that a thief already had](fixed/6040-rotation-reused-a-stolen-key.md)
- [Bug 6042: the consent of a site that was listed by hand did not end if that survey failed](fixed/6042-consent-of-a-hand-listed-site.md)
- [Bug 6043: `decoy add-batch` listed POSTs for a site with no consent](fixed/6043-batch-brought-posts-back.md)
- [Bug 6044: two profiles with the same id stopped every change at every relay](fixed/6044-equal-ids-jammed-every-relay.md)
- [Bug 6045: a merge listed a site again that a survey had found unfit](fixed/6045-merge-relisted-an-unfit-site.md)
- [Bug 6046: after `decoy count`, plain `invite` failed](fixed/6046-count-stopped-invitations.md)
- [Bug 6047: `bundle` was refused after the last decoy's opt-out](fixed/6047-bundle-after-the-last-opt-out.md)
- [Bug 6048: an opt-out and one more bundle made clients exit (fixed)](fixed/6048-an-opt-out-and-a-second-bundle-ended-clients.md)
- [Bug 6049: a merge dropped a relay that was in use](fixed/6049-merge-dropped-a-relay.md)
- [Bug 6060: a stop reset the upload that it had just finished (fixed)](fixed/6060-a-stop-reset-the-upload-that-it-had-finished.md)
- [Bug 6061: a stop missed three kinds of closed programs' uploads (fixed)](fixed/6061-a-stop-missed-three-kinds-of-uploads.md)
- [Bugs 6062 and 6063: a relay waited for a site's answer though its own way out worked (fixed)](fixed/6062-a-site-that-ignored-keep-alives-got-no-byte.md)
- [Bug 6064: a relay that ran from its own folder never read of its removal (fixed)](fixed/6064-a-removed-relay-was-never-told.md)
- [Bug 6070: a route that the carrier rejects took a link back (fixed)](fixed/6070-a-filtered-route-took-a-link-back.md)
- [Bug 6071: a passive IGP disarmed the warden (fixed)](fixed/6071-a-passive-igp-disarmed-the-warden.md)
- [Bug 6072: a warden was ready though its hook could not save (fixed)](fixed/6072-ready-though-the-hook-could-not-save.md)
- [Bug 6073: the hook refused ranges of prefixes (fixed)](fixed/6073-the-hook-refused-prefix-ranges.md)
- [Bug 6074: a take-back restarted a session three times (fixed)](fixed/6074-a-take-back-restarted-a-session-three-times.md)
- [Bug 6075: a port that lost its addresses was never held (fixed)](fixed/6075-a-port-without-addresses-was-never-held.md)
- [Bug 6076: a session with both families was misread while it was down (fixed)](fixed/6076-a-session-with-both-families-was-misread.md)
- [Bug 6080: the safe Firefox dropped downloads to the Desktop](fixed/6080-firefox-dropped-downloads-to-the-desktop.md)
- [Bug 6081: a page that Firefox saved stayed in the desktop's recent files](fixed/6081-firefoxs-saved-pages-stayed-in-the-recent-files.md)
- [Bug 6082: in Chromium's Guest window, a page started the mail program](fixed/6082-a-guest-window-started-the-mail-program.md)
- [Bug 6083: a sentence after "Refract:" was taken for a second invitation](fixed/6083-a-sentence-was-taken-for-a-second-invitation.md)
- [Bug 6086: a restarted Firefox outlived "Erase everything"](fixed/6086-a-restarted-firefox-outlived-the-wipe.md)
- [Bug 6090: a relay that got a new address or port delivered requests after their errors](fixed/6090-moved-relay-delivers-after-the-error.md)
- [Bug 6091: `relay remove` accepts an idle relay that is not draining](fixed/6091-removed-relay-takes-streams.md)
- [Bug 6092: a merge of two folders renumbers a relay that is in use](fixed/6092-merge-renumbers-a-relay.md)
- [Bug 6093: `roll` took a reboot after its failed command for the upgrade](fixed/6093-reboot-counts-as-upgrade.md)
- [Bug 6094: `drain` does not get a roll past a node that stayed down](fixed/6094-drain-does-not-skip-a-dead-node.md)
- [Bug 6096: an edit by hand resumes a relay while `roll`'s command runs for it](fixed/6096-edit-resumes-a-relay-under-roll.md)
- [Bug 6097: after a roll with a skip, the next passed over nodes that awaited a restart](fixed/6097-roll-passes-over-waiting-nodes.md)
- [Bug 6099: `drain` refuses a group's last tap while the other is down and not drained](fixed/6099-drain-refuses-beside-a-dead-tap.md)
- [Bug 6101: a stream could stay open after its closer had gone (fixed)](fixed/6101-a-stream-stayed-open-after-its-closer-had-gone.md)
- [Bug 6120: the hook wrote a file that BIRD could not start with (fixed)](fixed/6120-the-hook-wrote-a-file-that-bird-refuses.md)
- [Bug 6140: `recover --from` brought a retired station key back (also 6041)](fixed/6140-recover-revived-a-retired-key.md)
- [Bug 6141: a missing statement counted as the unsafe answer](fixed/6141-unsafe-defaults.md)
- [Bug 6180: luck ends the back-off from a station that refuses flows (fixed)](fixed/6180-a-lucky-decoy-ends-the-back-off.md)
- [Bug 6181: a decoy's poor win rate never mends (fixed)](fixed/6181-a-poor-win-rate-never-mends.md)
- [Bug 6182: three more verdicts outlive their faults (fixed)](fixed/6182-verdicts-outlive-their-faults.md)
- [Bug 6200: a full relay dropped a silent user's acknowledged bytes (fixed)](fixed/6200-a-full-relay-dropped-a-silent-users-bytes.md)
- [Bug 6201: a stop dropped a closed program's upload in silence (fixed in a terminal)](fixed/6201-a-stop-dropped-a-closed-programs-upload.md)
- [Bug 6222: while taps stall, a rare flow shows an IP ID that no loss explains](fixed/6222-odd-ip-ids-while-taps-stall.md)
- [Bug 6230: a farewell that went to a missing address family waited for seconds](fixed/6230-a-farewell-went-to-a-missing-family.md)
- [Bug 6231: a long stall on the way made the check measure a false pace](fixed/6231-a-long-stall-gave-a-false-pace.md)
- [Bug 6241: a dangling link among the profiles stopped the start](fixed/6241-a-dangling-profile-stopped-the-start.md)
- [Bug 6242: a line of spaces ended an `http://` answer's head](fixed/6242-a-line-of-spaces-ended-a-head.md)
- [Bug 6261: a test of the safe browser could hang, and another proved nothing](fixed/6261-the-browsers-tests-could-hang-or-prove-nothing.md)
- [Bug 6270: a test with a stored profile depended on when the lab's files were written](fixed/6270-stored-profile-depends-on-file-times.md)
- [Bug 6321: streams were refused beside an idle relay](fixed/6321-refused-beside-an-idle-relay.md)
- [Bug 6322: a crowded relay's refusals multiplied tunnels](fixed/6322-refused-flows-multiply-tunnels.md)
- [Bug 6380: downloads save ports that are not scarce (fixed)](fixed/6380-downloads-save-ports-that-are-not-scarce.md)
- [Bug 6381: a run of calls is taken for a page (fixed)](fixed/6381-a-run-of-calls-is-taken-for-a-page.md)
- [Bug 6400: a trial that failed at once held up the next for 40 s (fixed)](fixed/6400-a-failed-trial-held-up-the-next.md)
- [Bugs 6500 and 6501: a kept spelling came round again, and led to the old server](fixed/6500-a-kept-spelling-came-round-again.md)
- [Bug 6502: a relay could be resumed between `roll`'s command and its restart](fixed/6502-a-resume-before-an-ordered-restart.md)
- [Bug 6520: a relay that stalled half of the time finished no orphan](fixed/6520-a-stalled-relay-took-no-orphan.md)
- [Bug 6521: after two stalls in a row, a relay's timestamps lay in the future](fixed/6521-timestamps-from-the-future.md)
- [Bug 6542: a shard that is stopped nearly all the time still admits large seats' flows (fixed)](fixed/6542-a-stopped-shard-admits-large-seats.md)
