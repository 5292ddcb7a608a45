# Bug 16: admitted users time out under overload (open)

**Found** by the project's relay benchmark and fleet runs ([load rig](../../decisions/load-rig.md)).

**Showed** at three times a shard's capacity: over 1% of admitted users' loads failed or timed out, and useful bytes fell to 55% of the peak. The rig's decoys were overloaded too.

**Cause.** A refused flow is a whole plain visit, so refusing costs the decoys and the links as much as serving. Clients therefore back off, and that has its own price. In the client's model, with half of an admitted user's flows refused,
20 loads of a megabyte took 1.8 s to over 60 s, and six did not end in a minute. Without refusals each takes 1.5 s.

**Tried,** in the model, with half of the flows refused. A gentler back-off must not bring back the 3.5 times as many flows that it was made to stop ([fleet runs](../../runs/fleet-runs.md)), so such a user may start half of a served user's 138 flows in 20 s.

| Back-off | Of ten pages, over 20 s | Flows in 20 s at 50%; 90% refused |
|---|---|---|
| As it is | 4 | 54; 17 |
| A flow that is taken over cuts the pause to 768 ms; 384 ms; 192 ms | 6; 5; 1 | 42, 44, 71; 29, 24, 30 |
| The pause is at most 330 ms while 30% of the latest flows are taken over, and grows below that | 1 | 74; 35 |
| The same at 300 to 380 ms and 20 or 30%, and a refusal raises no doubt of the relay meanwhile: six settings | 0 to 3 | 58 to 71; 27 to 45 |

One of the last six passed every test, with a page of 19.9 s and 68 flows of the 69 allowed, and its neighbours failed. That is the seed's luck, so none was kept: all add half or more to the load of a station that refuses nearly everything.
A page takes 20 to 50 flows there, so at the allowed rate the slowest need about 20 s whatever the pause. The lead is a scheduler that gets more from each flow while flows are scarce.

**The first test** refused half of an admitted user's flows, and half of ten pages missed 20 s. The model refuses at random, where a real shard spares users with under four flows until it is 7 ms late.

**Since then** [seats](../../decisions/seats.md) have replaced the limit of four flows, so that an overloaded shard seldom refuses an admitted user's flow. The test still fails: its relay refuses flows and tells of no seat, as one does that is very late, or whose `max_flows` is less than one page takes.

**Mended in part.** A [steady share of plain flows](../../decisions/plain-by-chance.md) no longer makes a client back off, so that test passes, as `PagesLoadWhileHalfOfTheFlowsStayPlain`.
What is left is a relay that says that it is crowded and still refuses half of a turn's flows. `AnAdmittedUsersPagesLoadWhileACrowdedRelayRefusesHalfOfItsFlows` is now the expected failure.

**In the whole fleet** it is now the main cause of failed pages ([design load](../../runs/design-load.md)). There flows are refused because a queue has lengthened their way to the decoy, which no seat follows.

**The lead, tried.** Today nine of the test's ten pages miss 20 s. While the pause was over 90 ms, the scheduler was made to favour large visits, with a surcharge of 3 or 10 and little thrift: six missed.
Taking the heaviest decoy for every flow, probes too: eight. Neither was kept. The pause itself takes the time.
