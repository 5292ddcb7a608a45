# Bug 421: the survey lists a site that sends with BBR (open)

**Found** by the model that fixed [bug 410](bug-410-a-slow-way-unlisted-a-site.md).

**Showed** at a lab site whose routes had `congctl bbr`. `decoy survey` learned and listed it, and exited with 0. A relay sends as CUBIC does, so users' flows stand out there.

**Cause.** The learner's only sign of BBR is a pause of over 2 ms in the middle of a write, while CUBIC's window has room (`Replica::observe_pause`). There are two ways to show none:

- BBR's pace follows the round trip. At 12 ms nearly all of its gaps are under 2 ms. The recording that tested the check has a round trip of 60 ms.
- Small answers leave nothing to pace. At `news`, `files`, `app` and `photos`, 20 to 40 ms away, a survey as `libcurl` fetched at most 1 KB a visit, and saw no pause with either BBR or CUBIC.

**Attempt.** Count pauses from 0.3 ms on. Each row is one survey of `docs`, of 20 visits over 12 ms, and both limits were tried on one capture of it.
The figure is the share of pauses that pass for CUBIC's, and under 50% refuses the site. Other work ran on the machine.

| Sender | Way to the operator | Pauses over 2 ms | Pauses over 0.3 ms |
|---|---|---|---|
| BBR | the lab's usual | 94% | 59% |
| CUBIC | the lab's usual | 89% | 77% |
| CUBIC | 50 Mbit/s | 100% | 28% |
| CUBIC | 20 Mbit/s | 100% | 34% |
| CUBIC | 10 Mbit/s | 46% | 3% |

BBR still passes, and healthy sites are refused. The plain share of gaps between 0.3 and 2 ms, early in a flow, parts the first two rows: 37% against 1%.
But CUBIC has 28% at 50 Mbit/s and 86% at 20. A narrow link spaces packets as a pacing sender does, and no measure of gaps helps with small answers. So the learner is unchanged.

**Not tried.** The server's TCP timestamps tell when it sent, whatever the link did later, but only to 1 ms. A survey could also delay its own ACKs during a large download, so that any site seems far.

**Test.** `HabitsLearner.NamesBbrAtANearDecoy`, an expected failure. It replays a recording of Linux, so it needs no BBR where it runs.
