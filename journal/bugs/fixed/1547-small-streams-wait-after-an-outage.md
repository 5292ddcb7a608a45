# Bug 1547: after an outage, a narrow user's smallest streams waited over a minute

**Found by** the promise check: `--part outages --seed 11`.

**How it showed.** A user whose only decoy was `news` had about 200 streams waiting when the tap came back. 76 that were confirmed in the next seconds then needed over 60 s to send 26 bytes.
Over 200 other streams of that user ended meanwhile. No byte was lost.

**Cause.** An outage can leave a client with two tunnels. A tunnel in doubt sends every other probe by a decoy that has worked, but the turns were counted over all of the client's flows.
So while the other tunnel kept the one working decoy busy, every probe went to a decoy with no station. In the model, streams stood for 78 s that way.

That run's logs were not kept, so this is the cause that fits: some streams stood, others ended meanwhile, and the first then all arrived together. The first guess, that lost bytes queue behind new streams, is part of [bug 1545](../open/1545-a-crowd-starves-a-narrow-user.md).

**Fix.** Each tunnel counts its own turns. If another has all the flows that the decoy allows, the probe waits up to 10 s for the next free one.

**Cost.** In that case the other decoys are probed only every 10 s.

**Test.** `OneDecoy.ATunnelInDoubtIsProbedByItThoughAnotherKeepsItBusy`.
