# Upgrading a relay without waiting

Subject: Running a station

**Problem.** A relay could be restarted only after a drain, which waits for its longest stream. Its machine served no new user meanwhile.

**Choice.** Two relays run on each machine, and `refractctl relay swap` resumes one and drains the other. No state moves, so P2 is untouched. It is two changes of the fleet file, and the drain comes only once the spare says `ready`.
With one change, a spare that cannot serve would take the machine out of service.

The costs are twice the peers on the backplane, an idle relay's pings, and shared cores while the old one empties. They were not measured.

| Option, none built | Why not |
|---|---|
| Pass sockets and tunnels to the new process | Every tunnel's state would need a stored format |
| Keep the sockets in a process of their own | Each byte would cross one more process |

**Test.** `test_a_swap_moves_new_streams_and_keeps_old_ones`.
