# Bug 1523: under rationing an upload stood for 66 s (open)

**Found by** a tester (a model), on seed 776528, and once listed as K34. [Bug 820](bug-820-a-tunnel-is-shut-out.md) has the record.

**Cause, by reading.** A decoy that has never worked rests for 4, 16 and 64 s after its first plain flows, though an overloaded relay may have refused them. Lighter visits keep the tunnel from counting as stuck, and a small seat makes no trials for room.

**Tried.** In the client's model the only decoy for uploads was refused for 80 s, while turns of 6 s came every 30 s. All six users' uploads had ended 16 s after the refusals. So it has not been reproduced, and has no test.
