# Bug 590: a surge spread over idle shards, and filled a narrow backplane

**Found** by `./run bench seats --only many-relays --seed 2`: 60 relays share 100 Mbit/s, and 400 users come within 10 s.

| Seed 2 | Pages a second | Flows that died |
|---|---|---|
| Before seats, 979617c | 0 | 7,702 |
| The same, with no forced Collects | 0.1 | 10,545 |
| With seats, 37f87f8 | 1.1 | 99 |
| The same, with no forced Collects | 7.0 | 27 |
| And the first form of the fix, before [damping](../../decisions/seats.md#damping) | 8.8 | 0 |

No byte was wrong, and no decoy was heard.

**The simulator's part.** To exercise held ACKs, it made 30% of relays send Collects for a single flow. Those take 13 Mbit/s for each tap. It no longer does so on a link with a limit.

**Cause.** The users were spread over 54 shards, where packing should keep them to eight. A long Measure that the full buffer dropped made a tap seem narrow, and queued packets counted as a shard's own lag. Both sent newcomers to an idle shard,
which knew of no queue and gave them large seats. Then it seemed unfit too. So the buffer stayed full, and the one dead flow that was traced had lost six resends in a row.

**Fix.** A full backplane is held against no shard. A short Measure goes with each long one, and losses count as a low MTU only while that is prompt. Only urgent messages count for lag while packets queue. A shard with no flow follows a full link, and rations before its first user comes.
The users then stayed on eight shards. The three were not measured apart.

**Failed.** Refusing newcomers while telling taps that the shard accepts was kept, but was no cure. The fix's first form sounded every full link as often as a gate, which floods a slow backplane. Those links now take turns.

**Tests.** `FullBackplane.*`. [Bug 680](../open/0680-too-many-shards-for-a-link.md) is what remains.
