# A tag serves once

Subject: Tags and the handoff

## The problem

A flow's key came from the tunnel's secret and the tag, and its nonces from stream offsets. Repeating a finished flow's handshake and offer from another port
joined the tunnel again under the same key and nonces. The XOR of the two ciphertexts gave 2,938 of a page's 3,016 bytes. The design had relied on the offer
being bound to the server's random, which a tap, or anyone who can speak as the decoy, can repeat.

## Options

These were weighed by argument, not built side by side.

| Option | Verdict |
|---|---|
| Put the server's random into the key | A replay repeats that too. |
| A salt from the relay in its first record | Early frames precede it, and a first record may have no room. |
| Number a tunnel's flows, and keep a window | The offer has no room for a number. |
| Taps remember tags for their 52 hours of life | Hundreds of millions of entries a tap, lost at every reboot, and no help against a stolen tap. |
| A tunnel remembers its flows' ids | Chosen. The key dies with the tunnel, so this memory is exact. It costs about 5 bytes a flow. |

That leaves the greeting key, which depends on the tag alone, and which any shard may use after any restart. No memory can cover that, so its records use a
synthetic IV, and a repeat shows only that two records were equal. A shard still refuses the tags that it knows, so most replays stay plain flows.

## The price

An old client cannot open the new greeting. It would have answered with an alert, on every flow, so the tag's version rose with it, and an old client's flows
stay plain. In the trial of the upgrade all 20 of them did.
