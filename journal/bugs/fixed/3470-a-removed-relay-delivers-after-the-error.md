# Bug 3470: a relay that is removed while it runs delivers a request after its error

**Found by** a tester (a model), on the running programs, in [a record under faults](../../runs/record-after-final-errors.md).

**How it shows.** A site has stopped reading, so the relay holds most of a request of 600 KB. The relay loses the backplane, and the operator, who takes that for a loss of power, removes it. The program is reset 2.4 s later.
The site reads again 38 s after that error, and gets the whole request, 2 of 2. A program that has asked again has it done twice.

**Cause.** Taps take a removal for [proof of death](../../decisions/final-errors.md), but it stops nothing. A relay that reads a fleet file without its own name keeps its old settings and its streams. One that is cut off may never get that file.

**Fix.** Every change that takes a relay's id out of the fleet file needs proof that the relay delivers nothing more: its host resets a connection to its control port, or it answers and has no stream. A firewall's ICMP refusal is no proof, for `refractctl` or for taps. In a folder with no node keys, which may not reach the backplane, the relay must be listed as draining.
A relay that finds its id missing from its fleet file also resets its streams, and takes no more.

**Cost.** A relay that has lost power needs `relay remove --force`. That, a file that is copied by hand, and a firewall that sends TCP resets can still let a request follow its error; see bug 3300.

**Tests.** `test_a_relay_is_removed_only_once_it_has_nothing_to_deliver`, `test_a_relay_that_reads_of_its_removal_delivers_no_more` and `test_a_firewall_that_refuses_for_a_relay_is_not_taken_for_its_death`.
