# One owner for what a shard knows of its taps

Subject: Taps

## Problem

`relay::Tap` had 30 public fields, which `Port`, `Shard` and `CatchUp` all wrote. Which taps a flow needs was worked out from the fleet file in five places.
A [warden](warden.md) changes that very question, and its trial had to patch each of them. [Leases](no-leases.md) had gone wrong in the same way.

## Decision

`RouteGroup` holds the members. It is told of events: a new list, a pong, the shard's own pause, a finished catching up, a tick. It alone writes a tap's `Membership`, and it answers `may_claim`, `needed_for` and `is_silent`.
`Port` keeps only the connection: addresses, keys, pings and clocks. `CatchUp` only retells flows. News for a gate's flows comes out as values, so the class is tested without a shard.

| Option | Judgement |
|---|---|
| One object for each route group | Groups overlap, since a tap lists prefixes. One object holds all taps, and each question names a client |
| The states in a table of their own | A voice reads `has_link` through the gate's `Tap`. So `Membership` is its base, with private fields |
| The roster's digest as the epoch, as before | It can come back. The epoch is a counter, so a roster that changes and changes back during one handshake now keeps it plain, and makes the shard retell its flows |

That is one of two changes of behaviour. The other: a tap that is removed and added again no longer inherits its old lateness in the metrics.

## Evidence that nothing else changed

The commit "Keep what a shard knows of its taps in one RouteGroup" was compared with 48684f1b.

- `bench-tape --digest` was the same, on a tape of 8,000 flows and three taps.
- The simulator printed the same in 30 runs. They had every kind of fault, drifting clocks, two groups, a lone tap, lasting outages, and one flow's trace.
- On that tape a page took a median of 9.9 ms before (8.1 to 10.6) and 9.3 ms after (6.9 to 11.1), in nine alternating runs each. The machine was busy, so this rules out only a large cost.

## What a warden adds

A member gains the warden that offers to answer for it, set from that warden's pong. `may_claim` and the refusals in `review` then pass over a silent member that has one.
`Notices` sends a watch to that warden too, and takes its answer for the member's. Nothing else decides which taps a flow needs.
