# Bug 1428: a client can miss a successor's abort, and waits for 30 s (open)

**Found by** the simulator, about once in 300,000 handoffs under overlapping faults. Earlier checks counted it with no number.

**How it shows.** A successor lacks bytes that its client has lost, and aborts. The client gets no error, and gives the flow up after 30 s. Its streams go on over other flows.

**Cause.** Like Linux's, the reset lies behind all that was sent. The client lacks some of that, so it only sends a challenge ACK, and the answer to that ends the flow. Nobody repeats either. Three runs were traced:

| Run | What became of it |
|---|---|
| Seed 5000187, flow 54, at 6a96f1f1 | The up tap could not hear, and sent the challenge to the former owner |
| Seed 5000060, flow 172, there too | The gate's link had been down, and no tap knew that the client had the first bytes. So the reset was held back, lest it show a gap |
| One with `slow-tap` | The challenge was 250 ms late, and a relay answers at once or never |

**Why it is open.** A reset at the client's own number, a second one or a late answer would each end the flow, and each is a packet that the decoy would not send. A client of a real server waits as long when its challenge is lost.

**Test.** `HoleTest.AnAbortEndsTheFlowThoughItsChallengeIsLost`, expected to fail.
