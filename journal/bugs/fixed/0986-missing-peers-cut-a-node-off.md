# Bug 986: deleting a damaged `peers.txt` cut its node off

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** when the operator followed the node's own advice, with 10 s before `apply`. The relay heard no tap, and 4 of 4 streams were reset.

**Cause.** A missing file read as an empty list, and a missing key as a random one, so that a node of 0.4.0 could start. A reload did the same.

**Fix.** A running node keeps its peer key, its peers' halves and the wills' key until its folder has a whole set that matches. `/health` names what is lacking.
Failing the whole reload would have been simpler, but such a node would then refuse `refractctl stop`.

**Test.** `tests/io_relay/fleet_files_test.cpp`.
