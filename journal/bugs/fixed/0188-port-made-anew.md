# Bug 188: a link port that was made anew swallowed the whole link

**Found by** an independent tester (a model) that tested the core under load and faults.

**How it showed.** A link port was unregistered and came back under its name, as at a driver's reload. No ordinary visit worked, although both carriers were up and `/health` gave 200.
A new daemon then refused to start, since the other port still had the MTU that the old one had given it.

**Cause.** The daemon set its ports up once. The XDP link and the entries of the device maps went with the old interface, while link state went by name and found a carrier.

**Fix.** One rule, for this bug and 189: the daemon keeps its three ports as it set them up. `PortKeeper` repeats the set-up whenever the kernel announces a change to any interface, and each second.
It puts the loaded programs on a new port, with the same tables: no frame crosses a port that has no data path, so no flow was missed. Until then that port counts as a pulled cable and is kept down.
So is a port that the daemon took down and the host raises. The check at the start accepts link MTUs that the tap will make equal.

Options that lost. To exit and start empty would end every refracted flow of that gate, and take the link down for a backplane port. To do the work in the housekeeping thread would stop its pings
while a driver holds the kernel's lock. A port that still has the data path is not taken down for a failed check, since a wrong alarm would cut a carrier's link; `/health` names the fault.

**What is left.** Without a running daemon nothing is put right. The next one finds the link missing, and starts empty.

**Cost.** One thread, and about twenty questions to the drivers each second.

**Test.** In `tests/lab/test_tap.py`, `test_a_link_port_that_is_made_anew_is_like_a_pulled_cable`, `test_a_port_that_cannot_have_the_data_path_stays_down` and
`test_a_backplane_port_that_is_made_anew_costs_the_link_nothing`. `Cards.APortThatLostTheMtuWhichTheTapGaveItIsNoFault` is for the restart.
