# Bug 1633: a refused swap shuts the spare

**Found** by a tester (a model), who tried to break the fixes that followed 0.5.0.

**Showed** when decoys did not answer the relays' own connections, but destinations did. After the refusal, `resume` and `drain` left users without service for about 28 s.

**Cause.** The trial of [bug 1040](1040-swap-to-a-spare-that-cannot-serve.md) was an ordinary round of probes, whose silence makes a shard take its uplink for dead.

**Fix.** A round that only the operator awaits ends without a verdict. It gets one if a user's dial comes to depend on it.

**Cost.** `status` does not show the spare's failed trial. Only `relay swap` reports it.

**Test.** `UplinkTest.ATrialThatFailsKeepsNoUserAway`.
