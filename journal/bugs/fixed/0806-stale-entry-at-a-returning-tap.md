# Bug 806: a tap whose clients change refuses a flow for an earlier one

Two runs of 1,635 showed it, with different causes. The first was a leak, and the second a needless reset. Both are fixed.

## A returning tap was ready without a flow (fixed)

`refract-sim --seed 805288 --trace 1` shows it at 5c2af94f.

| Seconds | |
|---|---|
| 0.76 | A flow is owned at all three taps |
| 1.0 | The operator takes tap 2's `clients` away |
| 1.69 | The flow is released at taps 1 and 3. Tap 2 keeps its owned entry |
| 3.38 | A new flow on the same ports is watched at taps 1 and 3. It replaces the old one at the relay, which so cannot repeat the release |
| 3.46 | Tap 2 has its clients back, and catches up. It answers the copy of that watch with `kTaken`, and becomes ready |
| 3.49 | The claim wins, though tap 2 has neither this flow's entry nor a fence |

**The decoy could be heard.** We first thought not, since in that run it sent only bare resets, which the stale entry silenced.
But that entry passes segments that acknowledge another connection's numbers (`could_be_of`), and every packet once it has expired.

**The wrong rule** was that a refused copy counts as told. Refusing a relay's watch stops the claim, but refusing a copy of it stops nothing.
A tap that keeps an earlier flow's owned entry now answers such a copy with `kFull`, so the sender repeats it, and the tap is not ready meanwhile.
If the flow stays plain, the copy is dropped. If it is won, the copy is of an owned flow, and those already replaced an earlier entry while a tap caught up.

**Not built.**

- Letting the copy of a watch replace the entry. The censor can make a watch, and a wiped peer would take it on a live flow's ports.
- Sending the release to every tap that was told. A successor does not know which were, and the tap may be cut off.

**The relay had the same wrong rule (fixed).** A tap that has only lost its lease lifts its fence on the shards' word alone, and a shard whose claim was out took `kTaken` for an acknowledgement.
A unit test shows that it then told the tap that it had caught up. It now asks again, until the flow is plain or won. No run has shown the leak itself.

By reading only: the owner notice of a flow that is won replaces the earlier entry at a tap that is catching up (`outranks`), so it draws no `kTaken` there.

**Tests.** `ReturningTap.*`, `RuleDATapThatRefusesAnOpenClaimsWatchHasNotCaughtUp`.

## A tap that has just lost its clients refuses a successor (fixed)

`refract-sim --seed 806596 --trace 99` shows it. One relay has the new fleet file, and so sends tap 1 no watch. Its successor still has the old file, and sends tap 1 its notice.
Tap 1 holds the closed entry of an earlier flow on those ports. It takes a notice that follows no watch for a stale one (`outranks`), and answers `kTaken`. The successor releases the flow, and the client is reset.

The decoy is not heard: the routes have left that tap, and it is sent the closed entry when it gets its clients back.

**Fix.** A tap that holds a closed entry now answers a successor's notice of a younger flow with `kFull`. It still keeps its entry, so a stale notice gains nothing there.
The successor asks again, and speaks after 160 ms, as it does beside any tap that has no room. To ignore clients that a tap does not carry, its data path would have had to know them.

**Cost.** Such a succession is 160 ms late.

**Test.** `ATapThatWasSentNoWatchDoesNotRefuseASuccessorForAnEndedFlow` and `ASuccessorSpeaksThoughATapHasNoRoomForTheFlow`.
