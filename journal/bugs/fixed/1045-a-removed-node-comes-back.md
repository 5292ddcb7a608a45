# Bug 1045: an older copy of `fleet.toml` gave a removed relay users again

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** when the file was opened before `relay remove`, and saved and applied after it.

**Cause.** A peer key follows from a name and an id, and only `add` kept clear of old ids.

**Fix.** Every change refuses a new node whose id is not above `last_id`. A list of removed nodes in the state would be exact, but changes a stored format. Once a node has had id 4095, the rule is off.

**Cost.** An operator who numbers taps from 1 and relays from 100 must give the next tap an id above the relays'.

**Test.** `tests/operator/test_in_force.py`: `test_an_editors_older_copy_does_not_list_a_removed_node_again`.
