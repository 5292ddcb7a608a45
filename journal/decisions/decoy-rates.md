# A throttled decoy

Subject: The client and the tunnel

**Problem.** A tester (a model) policed each connection from `news` at 130 kbit/s. 5 MB then took 31 to 42 s, and 2 s with `news` blocked. A flow that trickles is never late enough to leave the forecast,
so it always promised the rest of its visit within a moment, and nothing else was ordered.

| Design | Verdict |
|---|---|
| Forecast each decoy at its flows' measured rate | Not built. On a slow link each new flow lowers the others' rate, which would call for more flows |
| Cap each decoy's total at its measured total | Not built. Where every connection is policed it would end with one flow |
| Believe a rate only while a flow to another decoy is four times as fast | Kept |

A decoy whose flows all crawl is only suspect. While over 300 KB wait, one visit goes to the roomiest other decoy. After three such visits that showed nothing, or once two decoys crawl together, the link is
taken for the cause, and comparisons stop for about a minute and a half.

In the lab, three downloads of 5 MB now took 3.0, 1.9 and 2.2 s under the policer, against 1.9, 1.6 and 2.0 s with the decoy blocked. The first pays for the comparison.

**Left open.** Where the only other decoy brings under 90 KB a second in one flow, as `app` does, no comparison is made.

**Tests.** `ThrottledDecoy.*`.
