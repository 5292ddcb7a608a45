# Which decoys a client uses

Subject: The client and the tunnel

**Problem.** A client fetched and kept every listed decoy's profile, at 5.6 MB of memory each, and tried decoys one at a time. With a tenth of them on a tapped route, most
new clients gave up after 10 s. A station should list 2,000.

**Choose decoys, not visits.** Choosing among visits can shift a decoy's distribution, and choosing among decoys cannot. In the model, the nearest of four
working decoys of each kind took the median page from 2.55 s to 2.33 s, and having every kind at all took it from 2.94 s at 2.36 wire bytes to 2.55 s at 2.02.
So a second chance at a missing kind matters more than distance, and more than one decoy of a kind adds little.

| Option | Why not |
|---|---|
| Probe with a bare TCP connection, to learn the round trip for nothing | It does not show whether a tap is on the route, and no visitor behaves so. |
| Try four of each kind at the first start | About 9 MB of cover before the user has asked for anything. Challengers take visits that were wanted anyway. |
| Have the station say which decoys are near | Every user would pile onto the same few. |

**What went wrong.** The first version had no kind for slow visits with bodies. In the simulator a nearer decoy that took only one GET ousted the only one with room upward, and 1 run in 400 lost
streams. A kind must never mix decoys that can do a job with ones that cannot. A station of eight decoys or fewer now keeps them all, since it has no spare for any.

The rota that gave every decoy a share of flows was removed, as strata no longer needed it. It had also been the only way in which a decoy whose flows had once been cut
got another try. A tunnel that cannot send now tries its decoys in turn.

A challenger counted as tried once a flow had been started to it. On a network with no IPv6 that flow failed at once, and no challenger was ever heard.

## The first search

With a tenth of the decoys working, the first page took 8 s in the lab. A trace showed three to six tries a second, the first five a whole timeout apart, and the catalogue's starters fetched one at a time.

| 120 to 200 new clients (model) | First page, median | p90 |
|---|---|---|
| Before | 6.4 s | 16.4 s |
| The pause between tries shrinks with the share that have worked, tries are paced by the link, and six starters are fetched at once (kept) | 5.5 s | 12.0 s |
| The same, with tries at three times the link's rate downward | 5.0 s | 10.7 s |

The lab then gave 6.5 s. Its first run found a cost: a client with only `photos` went on fetching starters for minutes after its programs had left, at half a megabyte for 350 bytes. Errands now get room for only 45 s
after the last stream.

About 2% get no page whatever the search: none of the bundle's 48 works for them, or only `photos`, which has 350 bytes downward for each upload.

## Backing off

A stalled decoy drew 107 connections from one client in 25 s, and now draws 6. Failed handshakes were blamed on the relay, whose next word pardoned the decoy, so they were retried at once: 208 in 30 s,
and now under 30.

Refusals first doubled a tunnel's pause between flows, fading over 3 s. That settles at about 3 flows a second, which looked modest beside a page's burst. But a user who is served averages 0.4, and in a crowd that was
refused the flows rose from 400 to 1,450 a second and stayed there. The pause now fades over 30 s, spans tunnels, and reaches 3 s.

Two faults showed in the simulator, 14 times in ten million handoffs.

| Streams | Cause | Rule now |
|---|---|---|
| Had not ended after 100 s | One decoy lay so near its gate that it won most races. Each loss passed for a refusal by the station, and each rare win cleared its record, so the pause for all decoys stayed at 3 s. | A decoy that often loses is blamed itself while another nearly always wins. Comparing the two rates by their ratio excused too much of a real overload. |
| Failed though their relay lived | A SYN that was never answered kept passing its address's turn to IPv6, which led nowhere, for 30 s. | A flow speaks only for the turn in which it began. |

## A relay without power

Its streams waited 45 s, because a client cannot tell a dead relay from a fault on the way. It could infer it from another relay that answers by the same route, but a relay that is only overloaded
refuses flows just as a dead one does. A tap knows: it hears the other relays and not this one. After 3.3 s it gives the flows to another relay, whose greeting is the proof. In the lab the slowest error came after 5.6 s,
because probes had thinned out by then, and after 4.2 s once they no longer did.
