# A stall's plain flows count once

Subject: The client and the tunnel

**Problem.** With 42% of flows plain, and with the shards' false rationing taken out, a page of simulated Cells took 6.3 and 6.4 s against 2.7 and 2.6 s when calm. [The rule for a steady share](plain-by-chance.md) should have covered that.

**The trace.** Each plan was noted while bytes waited downward, on seed 1.

| | Before | After the first four rules |
|---|---|---|
| Seconds in which bytes waited, of all users | 3,812 | 3,340 |
| ... with a pause of over 20 ms between flows; of over 300 ms | 1,206; 408 | 199; 129 |
| ... with the best decoy for downloads at rest; passed over for its record | 894; 624 | 468; 321 |
| ... with the relay in doubt; the link full; a freeze suspected | 51; 14; 4 | 12; 5; 1 |
| Plain flows of tunnels put down to chance; taken for refusals | 2,562; 2,139 | 4,011; 1,101 |

That rule took flows to fail one by one. But a page starts five to twelve within 40 ms, and a stall takes them all. Each beyond a run of three doubled the pause, which takeovers hardly brought down, and spent an address's three lives.
A share that was measured above 55% by chance counted as none. The client then moved to heavy decoys. Estimates of round trips, budgets and repeats showed no fault in the flows that were read.

**Rules.**

1. Runs are counted in rounds: flows that were under way together count once, against a decoy's addresses too. A run is chance down to a likelihood of 1%.
2. The pause has its own evidence, `Excess`: a running sum of how many more flows stayed plain than 52% allows. Only while that is over nine, or the relay says that it is crowded, does a plain flow double the pause.
3. The pause ends with the excess, which also fades with time. A client that has backed off starts too few flows to learn otherwise.
4. Where many flows stay plain, the first few at an untried decoy earn a rest of 1 s, and not of 4 and 16 s.
5. Of a round that stayed plain as a whole only four flows add to the excess. A takeover amid them shows that it was no stall, and then all do.
6. A decoy's record is poor only beside what the path allows, and clean only if chance has spared it too.

**The limit.** It is not one more round. A page has five or six stages that each wait for new flows, and at 42% each loses 0.7 rounds of 0.4 s, or 1.5 s in all. Stalls also lengthen every round trip, which cost 1.33 times the calm time in a tester's runs with 1% plain.
That gives about 5.1 s. A client that ignored every plain flow, unless its excess showed a refusal, took 5.7 s on seed 1, no less than with these rules.

**In the model of pages,** 30 users of four pages, as the geometric mean in seconds. `stall_ms` in a task makes flows share their fate.

| Plain | Stall, ms | Before; wire for each useful byte | After |
|---|---|---|---|
| None | | 3.35; 1.84 | 3.35; 1.84 |
| 7% | 40 | 3.51; 2.01 | 3.41; 1.95 |
| 30% | 40 | 3.82; 2.21 | 3.86; 2.00 |
| 42% | 40 | 4.40; 2.19 | 4.13; 2.06 |
| 40% | 200 | 5.30; 2.64 | 4.78; 2.15 |
| 40% of one decoy's | | 3.77; 2.00 | 3.65; 1.97 |

Nothing was tuned to these users. The slowest page of the fifth row took 33 s, against 20 before. The model's plain visits are too cheap, and the rules were not each measured alone.

**In Cells,** with no other cure but that of the rationing, and the first four rules with slightly other constants, seeds 1 and 2 went from 6.3 and 6.4 s to 5.5 and 4.9 s, and from 27 pages a second to 28.6 and 29.4. On seed 1 the slowest 1% now failed, where they had taken 34 s; on seed 2 they took 32 s against 38.

**With the other cures but that of a late watch,** one run each on fresh seeds, on a busy machine:

| Case | Calm median, s | Stalled | Ratio | Carried | Plain, % |
|---|---|---|---|---|---|
| Cells, 7301; 7302 | 2.70; 2.81 | 5.15; 4.48 | 1.91; 1.59 | 26.3; 28.7 | 21; 22 |
| Real daemons, 640017, relay stalled | 3.61 | 4.36 | 1.21 | 8.7 of 10 | 23 |
| The same, taps stalled | 3.61 | 5.36 | 1.49 | 8.0 | 23 |

That seed's calm run left 16% plain, by `decoy_answered`, which flatters its ratios. Under stalls 16% were `watch_late`.

With that cure too, 1.2 and 1.3% of Cells' flows stayed plain. Its two seeds carried 28.6 and 28.8 pages a second, in 3.69 and 4.05 s, or 1.37 and 1.44 times the calm time.
What is left is probably the longer round trips. With decoys 60 ms away, stalls left 10% plain, and took a page from 4.19 to 5.70 s with no pause at all; its time in flight grew by the same third.

**What lost.**

| Attempt | Result |
|---|---|
| Each decoy's own win rate over 30 flows, as a price beside the path's share | No gain in the model: 3.96 s at 42%, against 3.88 without. Four unlucky flows made the best decoy seem dear, and a page then waited 3 s on a trickle. A listening decoy that had lost its route was kept, with 36 tunnels against 2 |
| An excess of 12, or one that allows 55% | A user who is refused 60 or 70% started more flows than the tests allow |
| Two or three flows of a stalled round; five | The same; slower than four on long stalls |
| Ignoring every plain flow | At most 10% faster in the model, and unsafe |

**What stands in the way.** The client cannot tell a station that refuses 60% in silence, which it must spare, from stalls that take 45%. With stalls of 200 ms that take 40%, and one useful decoy, 30 pages took 1.2 to 4.1 times the calm time in eight runs:
more flows start in a stall than outside one, the share passes 52%, and the pause stays at 3 s for up to a minute. Only a relay's own word of its taps' load could lift that bound.

A decoy that loses nearly every race, as one within half the backplane's round trip does, is rightly given up. What its users then pay for heavier decoys is not the client's to cure.

**Cost.** A station that refuses flows and does not say so gets about ten more from each busy user before the pause begins. Where 1 to 4% of flows stay plain, a dead relay is doubted one round later, unless its successors show it first.
