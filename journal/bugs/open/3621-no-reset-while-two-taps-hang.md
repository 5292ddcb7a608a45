# Bug 3621: dead flows drew no reset while two taps of three hung (open)

**Found by** the promise check's `routed` part, seed 2, with four users for 160 s. Seven flows were `unanswered`, all in one episode. The same seed with no warden had 1.

**How it shows.** Two taps hung within 4 s, one of them the flows' gate, and the third was then slow for 8 s. The client's segments drew nothing for 8 s, in the one flow that was read. No decoy was heard.

**Cause.** Not traced. Either the last tap did not answer, or the judge is wrong about which tap those segments reached.

**Test.** None. `./run bench promises --part routed --seed 2 --clients 4 --seconds 160` has those faults.
