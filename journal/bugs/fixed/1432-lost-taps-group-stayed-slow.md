# Bug 1432: a lost tap's route group got under half of its pages (ended with leases)

**Found by** the [design load](../../runs/design-load.md#the-fall), once listed as K42.

**How it showed.** With leases, the group's users got 5 to 7 pages a second of 15, 4 to 6 s after the cut.

**Likely cause.** The group had no handoff for 2 s, its flows at the lost gate died, and a page takes 2.5 s, so those seconds still lay in the refill. That was not proved on the old code.

**Today** such a group has no handoff until the tap is back, and its streams wait. With `--groups 1 --taps 3 --relays 3 --rate 15 --phases 5 3 4 10 0 0 --seed 7`, 314 handoffs won in the first second after the outage. It carried 2 and 5 pages in the first two seconds, and a mean of 22 in the next nine.

**Test.** `test_an_outage_and_a_surge_cost_only_the_pages_on_the_dead_relay`.
