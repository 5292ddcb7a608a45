# Bug 3830: in a crisis, chats on heavy decoys fill the backplane

**Showed** in the simulator's crisis, where half of the lines were late and almost no page loaded. [At 90475a20](../../decisions/seats.md#fresh-seeds-and-the-way-back-from-an-overload), at the full size, 98.5% had been in time.

**It is not the scaling, and it is older than 5b999a08.** One shard at full speed, with its own share of users and backplane, collapses too. That shard is busy for a fifth of its time, with one turn or none, while its backplane drops packets.

**Cause.** A crowded relay refuses new users' flows, so many get in by a heavy decoy while their light one has never worked. Two rules then keep a small seat off the light one:

- For 10 s after a flow to any unproven decoy, it uses only proven ones (e0e1d272, for [bug 1545](../open/1545-a-crowd-starves-a-narrow-user.md)).
- It passes over a decoy that has only failed (ce52418d, for [bug 1529](../fixed/1529-a-small-seat-wasted-its-flows.md)).

A line of 80 bytes then buys a visit of about 400 KB, where the feed's takes 18. At 400 users such visits were 99 MB of the 146 that small seats bought for messages. They keep the backplane full, so the refusals go on.
Both commits follow 90475a20. The history was not bisected.

| Lines within 5 s; pages a second. Seed 38275, one run each | 5b999a08 | b8fecf73 | 0d32b95f | With the patch |
|---|---|---|---|---|
| One shard, 400 users | | | 66%; 0.1 | 97%; 2.4 |
| One shard, 1,675 users | 49%; 0.6 | 53%; 0.8 | 54%; 0.2 | 87%; 2.8 |
| Four slowed shards, 2,000 users | | 51%; 1.8 | 54%; 0.3 | 84%; 5.9 |

A build shortly before 0d32b95f gave 47% and 39% in the last two rows, so small changes move these figures by ten points or more. The full size was not run. The second row is:

```sh
refract-sim --crowd --chats --faults none --loss 0 --quiet 0 --seed 38275 --busy 50 --counts-from 25 \
  --gathers 20 --users 1760 --newcomers 85 --relays 1 --slowness 1 --backplane 200 --decoy-handshakes 1000
```

**Tried,** at 400 users.

| Change | Lines within 5 s |
|---|---|
| No surcharge for a small seat's flow, which was the first guess | 71% |
| Without the second rule | 60% |
| No message buys a visit of over 200 KB | 63% |
| A light decoy is exempt from the first rule, until a light one has worked | 87%; 86% on seed 38301 |
| From both rules, which is the patch | 97%; 96% |

**Why the patch was not in at first.** With it `Overload.PagesStillLoadWhenASurgeSpreadsOverManyRelays` fails, since all 12 relays end with tunnels. That happens on three of eight seeds with it, and on one without. The other tests of client, relay and simulator pass.
It also has a cost: where the light decoy leads to no station, 61 of 80 lines were in time in the client's model, against 66. And the larger runs still miss 95%. What fills the backplane there was not traced.

**The judge's violations** at 2,000 users are all "a stream failed though its relay did not". In a run of 0d32b95f each of the 13 was a new stream that had sent nothing and reached no destination. Those that were printed were refused at the 45 s deadline. With the patch there was none.
One run of b8fecf73, with one shard, had two of "a dead flow's segment drew no reset", while its backplane dropped packets. Those were not traced. No run had a wrong byte, a lost stream or a decoy that was heard.

**Fix.** The patch was not enough at 1,675 users (81%), where admission itself was the bottleneck: see [a cheap line](../../decisions/a-cheap-line.md). A small seat now tries any light decoy that is far lighter than all that work. A full shard lets new users in only by light visits, and names the seat in its greeting.
At 2,000 and at 6,700 online, 100% of lines then came within 5 s, and no page failed.

**Cost.** A user for whom only heavy decoys work gets in only 3 s after an overload, and [chats as dearly as before](../open/6320-a-chat-with-no-light-decoy-is-dear.md).

**Tests.** `HeavyStart.AChatMovesToTheLightDecoy`, `SeatsTest.AFullShardLetsNewUsersIn*`, `LaneTest.AGreetingsLastRecord*`.
