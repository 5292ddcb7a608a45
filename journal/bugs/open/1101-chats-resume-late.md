# Bug 1101: open chats resume late after a long outage

**Found by** a developer (a model), on the running programs, while checking the fix of [bug 920](../fixed/0920-silence-counted-as-death.md).

**How it showed.** The only tap was cut off for 100 s. After its return new streams worked within 4 s, but four open chats went on only after 6 to 22 s. The aim is 5 s. No byte is lost.

**Cause.** Only a visit shows that a tap is back, and one that stays plain is played whole. After 45 s of silence each decoy has an equal part of the idle budget for such probes.
By default that pays for 24 KB a second in all, so with five decoys even one whose visits are 50 KB is tried only every 10 s.

**Partly fixed.** The lightest decoy that has worked gets half of the budget, and all share the rest. In the model, with five decoys of which one has visits of 35 KB, the longest wait fell from 5.2 s to under 5. With two of 100 and 150 KB it fell from 9.5 s to 5.6.

**Cost.** Where only a heavy decoy leads to the relay, the wait doubles.

**Left.** A probe every 4 s fits the budget only if its visit is under 95 KB, so with heavier decoys one of the two promises must give way. A higher `--idle-budget` shortens the wait. To leave a plain probe early would be cheap, and would mark the user.

Since [one forecast](../../decisions/one-forecast.md) serves all programs, a chat that began just before the outage waits 7.3 s even with a light decoy, which has not yet served. It waited under 5 s before.
A trace from before f52f4748 shows why. The first flows all go to one decoy of 105 KB, so that one gets half of the budget, which pays for a probe every 7.4 s. The light one is due every 15 s. Between outages it is dialled once, by IPv6, which the model's client lacks, and so stays unproved.
To give the half to a decoy that has not served would make the wait 44 s whenever that one passes no tap. The lead is a trial of the lightest decoy as a tunnel opens. Neither was tried.

**Tests.** `OneLightDecoy.AChatGoesOn*`. `NoLightDecoy.AChatGoesOn*` and `OneLightDecoy.SoDoesOne*` are expected to fail.
