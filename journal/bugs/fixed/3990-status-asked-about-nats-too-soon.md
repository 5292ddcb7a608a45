# Bug 3990: `status` asked about NATs in the middle of an upgrade

**Found by** a tester (a model), who upgraded a loaded station from 5b999a08 by the changelog's words. It was never released.

**How it showed.** After step 1, `refractctl status` told the operator to state each relay's NATs, which the changelog puts off until step 3.
Whoever obeyed saved a fleet file that every older node refused. No drain reached those nodes then, so `roll --detach` left every relay and went on to the taps.

**Fix.** `status` does not ask while a node that answers runs another version.
That left `set` and edits by hand. Every change is now refused if it brings in a key that a running node's version does not read. Released nodes cannot be asked to try a file without taking it, so `config/fleet_releases.cpp` lists the keys by release. A new key must be added there.

**Tests.** `test_status_asks_nothing_whose_answer_an_older_node_would_refuse` and `test_no_change_is_made_that_an_older_node_could_not_read`.
