# A flow that stays plain by chance is no sign of overload

Subject: The client and the tunnel

[A later decision](stalls-at-the-client.md) changed how runs are counted, and the bound.

**Problem.** With one link of a bundle of four untapped, 7 flows in 16 stay plain, and pages took 2.4 to 3.8 times as long in the lab. Each plain flow doubled the client's pause, could put its relay in doubt,
and sent its decoy to rest. Those rules date from before [seats](seats.md), by which a relay says through the tunnel that it is crowded.

**Rule.** The client learns the share of plain flows among its last hundred or so. A plain flow is ignored if at least 4% of runs would be as long by that share, and flows that are still undecided count for that much less room.
All is as before on a clean path, with a rationed seat, without a tunnel, or if the share is over 55%. The last bounds what replacing flows can add to the load of a station that refuses them and does not say so.

**Options,** in the pages model with 44% of flows plain (`plain_share` in a task). Each cell is the mean and the slowest of 128 pages, in seconds. The first five rows had no bound of 55%.

| | Chromium's profiles of the five decoys | The ten surveyed sites |
|---|---|---|
| Before | 9.7; 79 | 30.1; 150 |
| Runs that chance explains are ignored | 6.0; 16 | 4.9; 11 |
| The same down to a chance of 1% | 5.7; 17 | 4.6; 10 |
| Every plain flow is ignored, which is unsafe, and shows the floor | 5.7; 15 | 4.6; 12 |
| Runs down to 4%, and undecided flows count for less | 5.4; 14 | 4.0; 13 |
| **The same with the bound** | 5.4; 16 | 4.3; 20 |
| Past the bound, flows that were ignored count after all | 5.4; 16 | 4.5; 25 |
| Nothing is ignored once the pause is 100 ms; 40 ms | 5.4; 18 and 16 | 4.7 and 5.1; 20 and 51 |

The last two rows were meant to back off sooner from a station that refuses in silence. The first did not, and the second brought the old collapse back at 44%.
A first version counted a run as soon as any decoy was taken over, and so took decoys that had lost their route for chance.

**On 16 fresh users,** as the median and the slowest page:

| Plain | Five decoys, before | After | Surveyed, before | After |
|---|---|---|---|---|
| None | | 3.7; 14 | | 2.8; 9 |
| 12% | 4.0; 15 | 3.8; 15 | 3.0; 9 | 2.9; 9 |
| 44% | 7.5; 52 | 4.9; 16 | 21.1; 162 | 3.7; 19 |

At 44%, the wire carried 5.8 MB a page on the five decoys either way, and 5.4 against 5.7 on the surveyed sites. One run on real daemons, on shared and busy cores, gave 1.6 times the time of a single link.
Its slowest page took 36 s against 10, which was not traced.

**Overload,** in the simulator with the stations of `bench seats`, as pages a second. No page failed. Over all 17 pairs the rate is 0.6% lower, and single pairs differ by -15% to +9%.

| Station | Load | Seeds | Before | After |
|---|---|---|---|---|
| Short of time | 3x | 7 | 10.1 | 10.1 |
| | 10x | 2 | 6.4 | 6.9 |
| The same, with queues of 10 ms | 3x | 2 | 10.6 | 10.2 |
| | 10x | 2 | 6.7 | 6.3 |
| Short of backplane | 3x | 2 | 7.5 | 7.5 |
| | 10x | 2 | 6.9 | 7.0 |

**The price.** A relay that refuses flows and tells of no seat is spared less. A busy user who starts 235 flows in 20 s used to start under 80 at 60% refused, and under 25 at 80%.
Now it is 46 to 344, and up to 95 before it settles near 30. So whatever makes a relay lose flows under load has to count as pressure on its seats.
On a path that leaves flows plain, a dead relay is doubted only after up to six plain flows in a row, unless its successors show it first.
