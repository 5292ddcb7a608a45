# Bug 93: a restored backup deleted the users' key

**Found** by an independent tester (a model) that tried the operator's tools by the guides.

**Showed** after `key rotate`, `key retire` and a restore. `status` asked for `apply`, which deleted the last copies of the station key on every node.
Everyone was locked out, and `status` said `ready`. With no change of key, the same took users' profiles off the relays.

**Cause.** Nothing ordered the folders. A node took whatever it was sent, and deleted the keys that it did not list.

**Fix.** Every command now changes the folder by one path, `try_change`, which records a state: the hashes of all files that nodes get, and the ids of
the states before it. A node takes only a state that lists its own. A command first asks all nodes, and changes nothing if one is ahead, since
otherwise a node that lags would follow the old folder and split the fleet. `recover` takes the newest state and fetches each file by its hash from
whichever node has it. A state's id is keyed by the publisher key, so a stolen node cannot feed `recover` a fleet file of its own.

| Option that lost | Why |
|---|---|
| A generation number | A restored folder overtakes it after a few commands, such as daily surveys while the nodes are out of reach. |
| The history in `fleet.toml` | 0.3.0 refuses unknown keys, so a fleet could not be upgraded node by node. It stores unknown files without complaint. |
| Node keys derived from the publisher key, so that `recover` could make them again | A new node with a stolen one's name and id would get the thief's key. A node exported after the backup is exported again instead. |

The state was first written before the fleet file. Then a killed `key rotate` left a state with a key that the fleet file lacked, which needed a
special case, and a killed relearning would have forgotten the old profile. With the fleet file first, a cut leaves what looks like a hand edit.

Costs: two more requests to each node for each command, and 2 s more if one is silent. A node key now also reads that node's files. Nodes without a
node key, and nodes still on 0.3.0, do not check; for the latter `refractctl` refuses if one has a newest key that the folder lacks.

**Test.** `tests/lab/test_backup.py`: the first three. The second changes a restored folder more often than the lost one had been.
