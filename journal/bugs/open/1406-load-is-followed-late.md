# Bug 1406: a relay follows its decoy's load late, and shows its own (open)

**Found** by developers (models), in the classifier's runs; once listed as K12.

**Shows** when a decoy suddenly grows slower or quicker. Refracted flows keep the old times for 10 s or more, or for good if no tap sees ordinary flows both ways.
A busy shard, or one without real-time priority, also sends late.

**Cause.** A relay learns the decoy's times from the taps' samples, and moves only by what many of them prove. [That design](../../decisions/closed-loop.md) has the options that lost.
A quicker loop would follow noise, and a censor's own visits. Nothing new was tried.

**Test.** `CalibrationTest.FollowsItWithinOneReport`, expected to fail. A late shard has no test, since tests assert no real timing.
