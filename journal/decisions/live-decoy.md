# Keeping the decoy's socket alive

Subject: Cover

## The problem

After a handoff the decoy's socket is reset, and the relay plays a recording. A recording repeats, and holds the load of another moment. A decoy that went on serving a real visit would supply fresh sizes and times for every flow.
A model weighed this in a trial on 5b999a08, with the Chromium persona on eight noisy cores. Its scores are good to about 2 points, and were not repeated. **The socket stays dead.**

## The options

| Option | Evidence | Verdict |
|---|---|---|
| The relay follows the live decoy, and sends a record of its own for each of the decoy's | Each record would go from the gate to the relay and back before it could leave. That is a round trip of the backplane, and the classifier sees 15 µs | Not built |
| The tap rewrites the decoy's packets | The decoy would be heard after the handoff, which breaks P1 | Not built |
| The relay makes a real visit ahead of each flow, and plays that | It is the same as [dealing](shares.md) a recording to each flow, and was scored so: from 67.0% to 60.2% while the recordings stay secret. A client must have the visit too, so a censor can fetch it. With the `search` features it scored 68.0%, and `news` 87% | Lost |

In each of them the decoys would serve all cover: 115 Gbps at the fleet's target, from sites that have not agreed to it.

## What does the same job

[Counts](counts.md) end most repetition of sizes with no visit for each flow, and leave no recording to search for. They do nothing for times.

Taps could also learn whole visits from ordinary users. That is worse than a recording: 99% of ordinary flows to `app`, `feed` and `news` have lengths that no other flow has, so a censor who sees the same lengths twice has proof. Taps therefore learn only sums.
