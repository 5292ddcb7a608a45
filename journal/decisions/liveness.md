# Knowing who is alive

Subject: The backplane

## Problem

Every shard pinged every tap each 15 ms. With 24 taps and 150 relays that was 544,000 frames a second. On one machine the link simulator
delivered them 260 ms late and no page loaded. In the simulator they were 490 Mbit/s, and a hundred times that at ten times the nodes.

Three things need the speed. A gate must miss an owner before the client resends, about 90 ms after a crash. A shard must leave a dead tap
out of rule 1 soon, since its handoffs wait until then. A wiped tap must learn in 240 ms who has flows for it.

## Options

| Option | Idle frames a second, 174 nodes | |
|---|---|---|
| All pairs at every tick | 544,000, measured | |
| All pairs every 250 ms | 33,000, counted | Still grows with the pairs, and succession is too late. |
| Two monitors for each node, whose verdict others take | 46,000, counted | A monitor's view is not the gate's: an owner cut off from only its gate is never succeeded. A wrong verdict on a tap breaks rule 1. |
| Fast only to gates and to taps that owe an answer, the rest in turn (kept) | 29,400, measured | Monitors remain for taps, but can only make a shard look for itself. |

Each ping says how long the tap should wait for the next, so the two ends need not agree on anything. In the simulator under load, pings fell
from 490 to 41 Mbit/s, and are 283 Mbit/s at ten times the nodes.

## What failed

The first version passed the simulator and collapsed on the real machine: 400,000 frames a second, half a second late, even with no user left.
A late pong made its tap one that owes an answer, so every pair was back at a ping a tick, which kept the pongs late. The simulator's
backplane has no queue, so it could not show this. Pings now back off after five, and `backplane_test` has a slow backplane. Notices did the
same on a smaller scale, each repeated eight times in that half second. They now wait as long as the last pong took.

The gate's patience went from 80 to 60 ms, so that the successor is in time. A relay that is kept from its core for 45 ms now loses its
flows, though not its streams. On one-core VMs at 60 to 90% load that took 2 to 3% of the flows. With 174 daemons saturating 18 cores it took most.
