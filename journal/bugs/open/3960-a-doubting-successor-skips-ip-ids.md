# Bug 3960: a successor that doubts the first bytes skips IP IDs (open)

**Found by** the promise check, as eight flows with a break in their headers in `overlapping` 630605.

**How it shows.** The flows were 17 to 20 s old when their relays crashed, and their clients' tap was cut off. Each successor was silent for about 3 s, until that tap was back. Its first packet then skipped an IP ID. Neither the gate nor an owner was cut off, so no packet was lost.

**Cause.** A successor that has started since the handoff, or has seen the gate restart, [doubts that the client has the first bytes](../fixed/1762-a-new-successor-left-a-gap.md). Until it learns otherwise, it has the gate drop every packet that lies beyond them.
Those packets have taken their IP IDs, so the flow looks like one that lost them. All eight flows met that condition.

The simulator, with a print at that rule, shows the same:

| Faults, with `--loss 0` | Flows that skipped an IP ID | Why the doubt lasted |
|---|---|---|
| `kill-relay`, seeds 5100 to 5123 | 3, each by this rule | The client had not yet acknowledged the first bytes |
| Kills, pauses and wipes, [as in bug 2300](2300-a-mark-in-the-headers-at-a-succession.md) | Some | No tap could say how far the client had come |

**Why it stays.** The dropped packets' bytes are sent again, so later bytes can pass first. To give the IP IDs back would then leave a hole in the sequence and none in the IDs, which no socket does ([bug 21](0021-marks-of-lost-emits.md)).
A successor could instead write nothing while it doubts. [That patch](../../prototypes/a-doubting-successor-waits.patch) changed nothing in the first row's runs, which had one skip in 3,885 successions with it and without. It was not kept, and the test below was not run on it.
In one of those runs (seed 5100) the packet that the gate dropped seems to have been the successor's abort. The client then drew bare resets, which the judge took for ones with no cause.

**Test.** `DoubtedStart.TheSuccessorsFirstPacketSkipsNoIpId`, expected to fail.
