# When a node may leave service

Subject: Running a station

## Problem

`drain`, `relay swap` and `roll` each decided for themselves when a node may leave service or come back, between sleeps and shell commands. Each knew a rule that the others lacked: only `roll` kept a lone tap's routes, and only `relay swap` tried an uplink.
A tester (a model) found eleven bugs there in an hour (5300 to 5306, 5310 to 5312 and 5317). None of it could be tested without a lab.

## Decision

`next_step()` in `changes/maintenance.hpp` maps the fleet, all nodes' fresh statuses, the time and what is remembered to one step. The commands only ask, store the note and act.

- **The note is written before the step,** and every step may be taken twice. So a kill needs no rule of its own.
- **Who ordered a drain is in the note.** A key in the fleet file would be changed together with the drain, but running nodes refuse a key that they do not know, and a roll is how they get upgraded.
- **`drain` stays possible during a roll.** One lock for all commands was simpler, but a roll of many relays takes hours.
- **Users are seen by counters that released taps already have:** tags and diverted packets on the way out, and claims on the way back. A draining tap grants no claim, so it is watched before it drains. Gated flows alone would not do, since they outlive a change of routes.

Property tests run the function against a model of a station, with kills before and after each step, failing commands, dying nodes and an operator who drains and resumes meanwhile.

## What failed

- The first form was a chain of `if` and `return` with optional steps, at 809 lines with its commands. Lists of rules, of which the first that applies gives the step, brought that to about 660.
- The aim was to end no longer than the 570 lines that this replaced. That was missed: the lock, the owners of drains, the watch on both directions and the checks after a restart had no counterpart before.
- Having `apply` end a roll's note would tell two upgrades of one version apart. But `apply` is also the cure for a skipped node, after which the roll must go on.
