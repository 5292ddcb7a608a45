# Bug 6000: after a restart with fewer shards, the other shards' streams got no error (fixed)

**Found by** a tester (a model), on the running programs.

**How it showed.** A relay of four shards was restarted with one, and then stalled for 0.1 s. Five or six of six chats had no byte and no error for as long as they were watched.

**Cause.** A shard counted as gone only while its kernel's last word was a refusal. The kernel now accepted, for the shard that was left, and the tap kept the others listed.

**Fix.** A silent shard is also gone while its relay's first shard is heard, and says that it runs without it.

**Test.** `LoneTap.TheUsersOfAShardThatARestartLeftOutAreToldThatItIsGone`.
