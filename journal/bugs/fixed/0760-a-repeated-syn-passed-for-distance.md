# Bug 760: a repeated SYN passed for a decoy's distance

**Found** in a run on 31 machines ([design load](../../runs/design-load.md)), whose users began to start 15 s before the taps were ready.

**Showed** as half of the first pages timing out, 25 s after the network had come and on a nearly idle station. The users' many small flows then filled the rig, and it never recovered.
The first guess was the carrier, which had just been changed. In virtual time, 60 users of whom most started in 15 dark seconds had a median page of 54 s, half a minute later. With no dark time it was 2.9 s.

**Cause.** A decoy's first connect time became its round trip, and the whole deck was planned by it. With repeated SYNs that is 1 or 2 s. Later samples would have mended the figure,
but a decoy that seems so far is hardly chosen, and cards that are not played are not planned anew. One lost first SYN on a lossy link does the same to one decoy.

**Fix.** The hello's answer takes at least a round trip too. If it comes in under half of the estimate, it replaces that, and the deck is planned anew. The same 60 users then had a median of 2.9 s, and 8.9 at the worst.

**Test.** `BackOffTest.SynsThatWereLostAtTheStartMakeNoDecoySeemFar`.
