# A hook that looks afresh, and never reloads BIRD

Subject: Taps

## Problem

Testers (models) found twelve bugs in the warden and its hook, and in three the decoy was heard. Both acted on what they remembered or assumed: an old `closed`, one look at the kernel, three meanings of "the link works", and a `configure` that was taken to change only the hook's file.

## How to close a link

Each way was read against BIRD 2.0.12's sources. Only the last was built.

| Way | Why not |
|---|---|
| `configure`, and disable again whatever was down | The sessions start in between, a route limit's state is lost, and unfinished edits are still loaded |
| `disable` the link's sessions | The hook no longer sees whether the link works, which a take-back needs. After BIRD's restart, only `configure` could lift the saved closing |
| Drop the link's packets in the kernel | It covers routes of any origin, but makes a black hole of them, and needs rights over the carrier's firewall |
| Filters that read a switch | Chosen |

`roa_check` is the only way for a filter to read something that changes. So each link has a ROA table with a static protocol in it, and `disable` and `reload` close the link. The file says `disabled` for a closed link, so the carrier's own `configure` and BIRD's restart keep it closed.

Two things in BIRD's sources shaped it. A disabled protocol's routes go only at a later event, so the hook waits until `eval` shows the switch thrown before it reloads. And a channel that names no table gets the first of its kind, so ours must come after the carrier's. The hook warns if it does not.

## What "works" and "closed" mean

The plan was to ask the kernel for both. That is right for "closed", but wrong for "works": a standby link has no route in the kernel, and a dead link's stale routes stay there. So a link works in a family if a session is established and brings routes.

A closed link brings none, and an established session says too little: with IPv6 empty everywhere, the hook would take a link back for nothing, and expose users. So it asks the neighbour to send its routes again, and looks at what comes.

The first version watched BIRD's count of routes received, which includes those that the carrier rejects (bug 6070). No counter tells one `reject` from another. `import keep filtered` would, but every carrier would have to add it. A `print` in the filter would put a full table into the log. So while the hook asks, the closed filter accepts the carrier's routes of that family as unreachable, with the lowest preference and NO_ADVERTISE. At first such routes made the link look open, and the hook hung up on its warden for nothing; the lab's test of a take-back found that.

A fresh view is not enough against other routes, since a dead link shows none, and they return with it. So the hook remembers, but only what makes it more careful. A first version forgot that at its own restart, when a link's static route had gone but one session had yet to; the test found it.

`ip route show dev` misses multipath routes, and `ip route show` prints a full table. The hook therefore asks through netlink, and the kernel filters.

## The second

The warden counts an answer from when it asked, so no delay on the way lengthens it. That alone would leave a second in which it answers for an open link. So the hook waits that second out, unless an order on a new connection shows that the warden has let go. The warden connects again at once, so the usual wait is a few milliseconds.

## A full table

With a million routes in the kernel and 5,000 over each link, the kernel needs 0.2 s to list those of one interface. The first version did that for every answer: `status` took 0.27 s, and 1.6 s at worst, on busy cores. That outlives the answer's second.
So an empty list now stands until the kernel announces a route over that interface, a next-hop object, or a loss of announcements. `status` then took 4 ms, and 17 at worst. BIRD's own tables were small in that trial.

## The checks

The model has a hook that stalls, and three more safeguards: a fresh proof, the hook's wait, and a fresh view. The simulator has the fault `stall-hook`, and stories for a hook that is out of date, impatient, or blind to other routes.
The promise check's part `untidy` has stale routes, an empty session, and a route that the carrier has shut by hand.
