# Bug 1742: a node with a full disk did not obey `drain` once it had missed another file

**Found** by a tester (a model), who tried the operator's tools on the real programs.

**Showed** as 73 flows of new users that a relay took over after `drain` and `relay swap` had failed.

**Cause.** A drain went only with the whole change, of which a node can keep just three files in memory ([bug 1051](1051-stop-needs-room.md)).

**Fix.** If a node that should drain cannot take a change, it is sent its own fleet file with `draining` set, as for a stop. `drain` then waits for it as usual, and exits with 1 since it is behind.

**Cost.** `resume` works only once it has room.

**Test.** `test_a_node_that_has_missed_a_file_for_want_of_room_takes_a_drain`.
