# Bug 1865: the check now and then refuses a server with BBR (open, untraced)

**Found** by a developer (a model), on Linux 7.3, with several labs on two cores of an overloaded machine.

**Shows** as "at 163% of its pace, with 1 made at once", in `test_a_site_that_turns_to_bbr_is_learned_again` and its neighbours. It showed in three labs of ten, one of them with the programs of 0c79bfe6.
In that one all of seven checks failed, and in another one of four. The figure was the same in each failure that was read, so it is no jitter. A survey would then have unlisted such a site.

**Tried.** Sixteen checks in four further labs passed, with and without the server's `tcp_metrics`. The machine was less busy by then.

Over 1,100 more checks all passed, in up to nine labs on two cores, with busy loops, builds and the operator's tests beside them. So load alone does not bring it about.
In captures, 147 timed flights all had 20 segments at 99 or 100%. Nor did small buffers, `tcp_notsent_lowat`, `tcp_limit_output_bytes`, `tcp_mtu_probing` or `tcp_tso_rtt_log` at the server change the verdict. Forced SYN cookies give another refusal.

**Leads.** A refusal takes three like tries with different round trips, so the error is a ratio, and no fixed delay. It came in spells, and ended within the same lab.
163% is also 18/11. That fits a flight of 20 whose first nine or last eight segments come together. Neither has been seen.

**Next.** Read `ss -ti` at the server during a check that fails, and compare its `pacing_rate` with the gaps in a capture.

**Test.** None, since nothing is known to bring it about.

## A second attempt

It showed again in the first two checks of a fresh lab, for about 15 s, with little else on that lab's cores. The other 16 checks in that lab, with other queues, sysctls and route metrics, did not give that figure.
Nor did over 200 more, some 80 of them the first in a fresh lab. Most of those logged every packet, which may hide a race.

Linux's `tcp_bbr.c` rules out a real pace of 163%, by reading; the copy that was read is older than 7.3.

- The first pace is 2.858 windows in the handshake's own round trip. A locked round trip of 2 or 900 ms on the route changed nothing.
- Only a higher rate of delivery raises it. Ten segments that are acknowledged after 1.5 round trips give 67%.
- CUBIC with a pace would give 131%, and the check takes nothing in this figure from a profile.

So the check probably miscounts a flight of an odd shape. A sound one measures 99.8%, and 18/11 of that is 163.4. A window that came as 2 and then 8 segments would be taken for one of 6, but gives 166%.

## A third attempt

It did not show in 180 checks in 60 fresh labs under a capture, nor in 166 more without one, on an overloaded machine. So its cause is still not known. Three things changed all the same.

- The check took the pace from just two segments, the second and the last. It now takes it from [all of them](../../decisions/second-look.md). Both shapes that give 18/11 now measure 100%, in `StartupPace.IsMeasuredThoughSegmentsAreLateOrComeTogether`.
- A survey unlists a site only if a second look, minutes later, refuses it too.
- A refusal names the gap, the window and the round trip. If 163% comes again, those say which of the three was wrong.

One more lead: after eight tries that all differ, the message quotes the last, whose round trip is always about 610 ms. If that was the message, a fixed error would give the same figure too.

## A fourth attempt

About 290 checks logged every try, in some ten fresh labs on four overloaded cores. None refused the server, and none gave 163%. Of 590 tries, two were further than 3% from the true pace.

- One gave 135%, since the lab's link stood still until past the middle of the flight. That is [bug 6231](../fixed/6231-a-long-stall-gave-a-false-pace.md).
- One gave 95%: the server's own timer was late, and its schedule slipped by one gap.

A flight whose first nine segments came together has now been seen too, and measured 99%. So stalls of the link do give the shapes that the first check miscounted. Why the figure was the same each time is still not explained.
`test_a_site_that_turns_to_bbr_is_learned_again` needs two sound tries of eight, so a machine that stalls in seven still fails it.
