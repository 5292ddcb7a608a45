# Bug 1101: open chats resume late after a long outage

**Found by** a developer (a model), on the running programs, while checking the fix of [bug 920](bug-920-silence-counted-as-death.md).

**How it showed.** The only tap was cut off for 100 s. After its return new streams worked within 4 s, but four open chats went on only after 6 to 22 s. The aim is 5 s. No byte is lost.

**Cause.** Only a visit shows that a tap is back, and one that stays plain is played whole. After 45 s of silence each decoy has an equal part of the idle budget for such probes.
By default that pays for 24 KB a second in all, so with five decoys even one whose visits are 50 KB is tried only every 10 s.

**Not fixed.** None of these was built:

- A probe every 4 s fits the budget only if its visit is under 95 KB. With heavier decoys one of the two promises must give way.
- To give the lightest decoy half of the budget would help where it is light and leads to the relay. It nearly doubles the wait where only a heavy one does, as in [bug 922](bug-922-resting-decoys-not-probed.md).
- To leave a plain probe early would be cheap, and would mark the user.

A higher `--idle-budget` shortens the wait.

**Test.** `NoLightDecoy.AChatGoesOnWithinFiveSecondsOfASilentTapsReturn` is expected to fail. Its longest wait is 9.5 s.
