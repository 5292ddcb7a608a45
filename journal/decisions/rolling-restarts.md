# Rolling a restart

Subject: Running a station

## Problem

An upgrade took four steps for each relay, by hand, and the design's fleet has 174 nodes.

## Decision

`refractctl roll COMMAND` takes those steps, and runs the operator's own command for each node. So `refractctl` needs no login on any machine, and knows nothing of packages.

- **A restart is seen, not believed.** Each node draws a number at its start, and reports it. A version would not show a plain restart, and a command can succeed without restarting anything.
- **A node that is down is passed over, but one that does not come back stops the roll.** The first was broken before. The second may be the upgrade's doing, and would be repeated on every node.
- **Relays are drained, and taps are not.** A tap's flows stay in the kernel while its daemon restarts. That fails if its maps change, so such an upgrade is left to a person.

In one run on three cores, it restarted 29 relays and two taps in 48 s, and named the thirtieth relay, which was dead. Four users' 1,161 streams all arrived whole.

There is no command that adds nodes from a list. The fleet file is that list already, so only `export-new` was missing.
