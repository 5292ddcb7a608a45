# Needs as values, and one place that starts flows

Subject: The client and the tunnel

**Problem.** The planner had grown to 687 lines. Four places started flows, each with its own guards, ten consulted the idle budget, and seats, calls and the
search for throttled decoys each picked visits themselves. A limit on flows, or a price for upward bytes, would have had to be added in all of them.

**Design.** Three steps, in `src/client/planning/`:

| Step | Where | To add |
|---|---|---|
| A purpose states a `Need`: a goal, the decoys that may serve it, and the budget that pays | `tunnel_planner`, and `planner` for a client with no tunnel | Standing room is one more function in `take_turn`'s list. A new forecast only has to yield a `Demand`. |
| `choose` picks the visit that best meets the goal at the `Prices` | `chooser`, which keeps no state | A price for upward bytes is a field of `Prices`. `Prices::of` and `charged_bytes` apply them. |
| The `Dispatcher` sets the prices, starts the flow, and pays | `dispatcher` | A budget of flows counts in `start`, and raises `flow_bytes` in `prices`. |

**Options.** One kind of need for all purposes (bytes each way, a deadline and a budget) would be smaller. But the goals rank visits by different measures, each of which was fitted,
so that is a change of behaviour, and was not tried. Needs are stated one at a time and not as a list, since stating some of them uses up a turn or moves a forecast on.

**Unchanged.** These outputs were the same before and after, byte for byte: 66 users of the pages model (libcurl's, Chromium's and the surveyed profiles; three links; pages, chats, calls, transfers,
video and crashes), `decoy cost` on the surveyed station, and 13 runs of the simulator (eight with all faults, three with relays' faults, two of an overloaded crowd).

Five small rules differ, though none of those runs showed it:

- A visit is paid for only if it starts. A listening one was paid for even when it had to wait for a handshake.
- A farewell too waits while its decoy has six handshakes under way.
- A farewell counts as a try of its decoy.
- A small seat's pause ends while the seat is large, and no longer for good at the news of it. That news leaves the pause for broken flows alone.
- A doubt resets only the planner's pace, and not the time of the last flow that others read.

**A session's state.** `Session` had 45 public fields, written from six files. Its pacing is now the `TunnelPlanner`'s, its times are private and move only by events, and `SessionState` holds two variants:
whether the relay lives, and whether the tunnel takes streams. One variant for both was the first idea, but a draining tunnel can be doubted and cleared, and must still drain afterwards.
The same outputs were again the same. A tunnel now counts as lost from when it was given up and not from the next review, and a late word no longer clears the doubt of one that is gone.

**`level` is deleted.** It [lost](scheduler.md) on both wait and data. It is last in 0760457b, and the same in 5b999a08. `--scheduler` is still accepted, and has no effect.
