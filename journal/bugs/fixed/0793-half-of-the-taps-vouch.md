# Bug 793: two wiped taps of four left all four unready for 270 s

**Found by** a tester (a model), with `./run bench promises --part skew --seed 124232 --seconds 120 --clients 4`.

**Cause.** While two taps were away, the other two lost their leases. A relay had restarted, so the shards could not vouch for them, and taps vouched for each other only if they were over half.

**Fix.** That was one too many. A claim leaves out under half of the taps, so any half know every flow. Only a tap that has started empty still needs over half: it cannot know that the list had one more tap a moment ago.
If over half have started empty, nobody knows, and the wait stays (bug 33).

**Test.** `Leases.TwoTapsOfFourVouchForEachOtherWhenTheOthersHaveStartedEmpty`.
