# Bug 1545: in a crowd, a user with only a feed for a decoy has streams stand still (open)

**Found by** the promise check: `--part crowd --seed 6 --clients 8 --seconds 60`.

**How it shows.** Ten streams of that user, some of one byte, had no byte and no error for over 60 s, and one association had no answer for as long. With no limit on the relay's flows, the same user had 323 whole streams and two long waits.

**Cause.** Traced in part. For its first 39 s in the crowd the client started no flow to its decoy, though bytes waited. After that the relay refused about two thirds of its flows.
Each such visit holds one of the relay's 30 places for 10 to 30 s, and carries next to nothing upward.
