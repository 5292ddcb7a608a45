# Who is to blame for a failed flow

Subject: The client and the tunnel

**Problem.** Seven classes in the client judged a failed flow, and six functions took the blame back: `pardon`, `wake`, `forget_network`, `forget_failures`, `excuse_failures` and `handle_answer`. Each had come with a bug (110, 111, 194, 251, 302, 308),
and the last ones caused new bugs (332, 430). Testers (models) also found two wrong states: overload was called `no station on this network` for 4 and 7 of 10 admitted users, and so was any handshake of over 4 s.

**Design.** The client appends each flow's outcome to a log of 512 entries. `assess` is a pure function of that log, and gives each decoy's rest, the pause between flows, the patience with a handshake and how far flows get.
Its one rule is that a failure counts against a decoy only if others went on working. `Alibi`, `Outage`, `BackOff`, `Diagnosis` and the counters in `Decoy` are gone.

Three things are not derived from it. `Addresses` chooses which address to dial, and says when a round of them has failed. `Shortage` judges room, and no flow. And a candidate's count of drops is stored, so it must outlast the log:
a drop stays provisional, and off the disk, until the log shows whose fault it was. The stored format is unchanged.

| Option | Why not |
|---|---|
| "Meanwhile" as a span of time around the failure | On paper: an idle client starts a flow every 10 s or less often, so no untapped decoy would ever be at fault. An outage now takes the failure of a decoy that was working. |
| No rest, or a short one, until a failure is known to count | On paper: with five decoys the two best openers would take every try. So a decoy rests at once, and the rest vanishes if it was an outage. |
| Keep each decoy's last few outcomes | The successes that bound an outage are other decoys', and would be lost. With one ring, a busy client only tries a failed decoy again early. |
| Call it `connected` while a tunnel was lately heard | It ends the wrong advice, but tells a user nothing while pages hang. |

## States

`station busy or away` is said where a relay has answered on this network since the last change of address or sleep. The client cannot tell overload from a restart or a moved route, and the name says so.
A new user of a full station still sees what one with no station sees, so that advice now names this cause too.

A handshake that outlasts the station's 25 s gives `slow network`. A handshake is overdue after twice the longest wait of the last one that worked, and a program waits 45 s for one that has had late answers.
In the model, with round trips of 5 s, none of six users got a page before, and all do now, after 54 s in the mean. Until the first handshake ends the state may still be `no network` or `handshakes fail`, whose texts now allow for that.

## Numbers

In the model of pages, with five decoys on mixed routes, before and after:

| | Median, s | p90 | p99 | Wire per useful byte |
|---|---|---|---|---|
| Eight pages each by 120 users; one failed in both | 3.41, 3.38 | 7.73, 7.67 | 18.5, 17.7 | 2.149, 2.145 |
| A new client's first page | 2.40, 2.40 | 6.53, 6.10 | 16.5, 17.6 | 5.34, 5.31 |
| A new stream after a crash, 240 times | 0.75, 0.75 | 1.08, 1.06 | 1.53, 1.51 | |

In the lab, of ten users at a relay with 24 flows none was told `no station`. Behind an MTU black hole six transfers of six arrived, after one `handshakes fail` at the start.

[Bug 332](../bugs/fixed/0332-state-flaps-without-a-station.md), [bug 430](../bugs/fixed/0430-dead-withdrawn-sites-delay-the-first-page.md) and [bug 308](../bugs/open/0308-refusals-spent-a-new-users-decoys.md) have their own.

An independent tester (a model) saw the tests of `station busy or away`, of `slow network` and of the wait for a slow handshake fail with each rule taken out. On the real programs, round trips of 3 and 11 s were called `no network` for 6 and 26 s,
until a flow was taken over. So are decoys that a censor blocks, whether it drops or resets.

## What went wrong

Two loads pull against each other: a station that refuses 80% of all flows, and one decoy that loses 70% of its races beside a sound one. Their tests each run few seeds, and the old client missed the first's limit of 25 flows in 5 of 24 other runs.

| | Flows in 20 s of overload, mean of 24 | Seconds for 2 MB beside the poor decoy, mean of 60 |
|---|---|---|
| The old client | 20.7 | 34.4 |
| The first version, in which a false alarm also spoiled the sound decoy's record | | 47.7 |
| Without that | 21.1 | 34.0 |
| Refusals during a doubt keep the pause from falling (a wrong guess) | 21.7 | |
| Every lost race does | 17.8 | 42.4 |
| Only before the third takeover | 15.9 | 41.2 |
| Only if another decoy lost the last one (kept) | 19.6 | 31.6 |

A trace had shown the cause: one lucky win by a seldom-used decoy made the others seem at fault, so their refusals no longer counted, and the pause of 3 s was gone in 3 s.

Blocked decoys first kept those that answer from their turns, for they were better openers, and a lost network was named after 70 to 100 s. Strict turns at the slowest pace brought that to 12 to 15 s.

A doubted tunnel's first probe after taps could know that its relay is gone does not back off. Letting all probes do so until 5 s was not kept, since in overload each silence could add four flows. No gain of either was measured.
