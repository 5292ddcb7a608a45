# Bug 37: a censor can learn of a user (open)

**Found** by the classifier benchmark (totals), and by a model that read the design (the rest).

**Showed** as a score of 97% from only the start times and decoys of a user's flows in 30 s. By reading, a censor also learns of users by the missing name lookup, by running a decoy, perhaps by steering the closed loop, and by replaying a tag.

**Cause.** The design hides single flows. As to the replay, each shard keeps its spent tags in its own memory. Another shard, or the same one after a restart, takes a recorded first flow over again if the censor can also forge the decoy's part.

**Not fixed,** and no fix was built. Spent tags would have to be shared among all relays and outlive them, before each claim. Totals cannot be hidden while a user moves more bytes than a visitor does.

**Test.** `ReplayTest.AFirstFlowServesOnceThoughItsRelayRestarts`, expected to fail. Totals are scored by `./run bench classifier` only, since a small lab has too few users.
