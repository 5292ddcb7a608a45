# Bug 21: a packet that the backplane loses leaves a mark

**Found** by the project's own promise check.

**Showed** as skipped IP IDs in 0.7 to 2.8% of refracted flows against none of the ordinary ones, and changed flow labels in 2.2 to 7.1% against at most 0.3%,
when a tap is cut off or the backplane loses datagrams.

**Cause.** A lost Emit has used its IP ID, and the timeout that follows changes the IPv6 flow label. Both are true marks of a loss, but ordinary flows on that link had none.

**Tried.** A relay held its packets, with the timer for retransmissions, for as long as its gate was silent. In the simulator (`--faults cut-tap --lone --loss 0 --runs 48 --busy 8`):

| | IPv4 flows that skipped IP IDs | IPv6 flows that changed their label |
|---|---|---|
| As it is | 200 of 10,240 | 52 of 3,331 |
| Holding | 171 of 10,136 | 25 of 3,402 |

Ordinary flows had none. What leaves before the silence is noticed is lost all the same, and a client that times out draws a new label by itself. The change was not kept.

**Open.** No repair hides a cut: the gate can send nothing that it has not got, so the flow stalls and its client repeats itself, while ordinary flows on that link go on.
For the gate to number the packets would be worse, since no socket leaves a hole in the sequence and none in the IP IDs. Sending every Emit twice adds load just when the backplane is congested.
`./run bench promises` exits 1 when it misses these targets.

**Test.** `test_a_cut_of_the_backplane_leaves_no_mark_in_the_headers` in `tests/sim/test_campaigns.py`, a strict expected failure.

## Worse on crowded cores since 0.5.0

In `loss-1` 630610, on four cores, 39% of the flows skipped an IP ID. Four runs of 50 s were then made beside the programs of 5b999a08, each on four cores and the same seed.

| Seed | 630610 | 71001 | 71002 | 71003 |
|---|---|---|---|---|
| Flows that skipped one, now | 34% | 30% | 28% | 31% |
| ... at 5b999a08 | 16% | 11% | 3% | 6% |
| GB on the wire, now; then | 1.37; 1.16 | 1.47; 1.13 | 1.22; 1.00 | 1.19; 0.99 |

A shard repeats its Emits on a lossy backplane, but stops when it is over half busy, and then needs seconds to trust its count of lost pings again.
The first run printed why: 32% of the Emits went only once, four fifths of them in spans of 2 s in which the shard had been that busy. The skips come with the load's peaks, every 10 s.

So the cause is that rule. Why shards now reach it more often is not traced. The same streams take a fifth more wire, which may be all of it.

## Repeats that go on

A tester (a model) found that a shard which waits for a core counts that as busy. Two rules stopped the repeats too soon:

- Half busy is an eighth of a shard's capacity. The bound is now 80% busy, which is half of it.
- One pong that was 5 ms late passed for a queue. It now takes four in a row. `Ports.GoOnRepeatingThroughAStallButNotIntoAQueue` shows that.

**The goal of 5% is missed.** These runs of `loss-1` had eight cores of a crowded machine. The old programs were not run beside them.

| Seed | Seconds | Flows that skipped an IP ID |
|---|---|---|
| 630610 | 50 | 10.2% |
| 71001 | 150 | 16.5% |
| 71001 | 45 | 7.3% |

The last run counted why Emits went only once. Of 368,000, 39,000 did since the shard had yet to count enough lost pings, and 46 for a queue. All but 1,000 of the 39,000 fell into the first 11 s. The long run was not traced, and that cause cannot explain it. Its shards may have been over 80% busy.

**Leads,** neither of which needs a message. Two lost pings within a hundred could start the repeats at once. And a busy shard could pause them without forgetting its count, which takes seconds to return.
