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
