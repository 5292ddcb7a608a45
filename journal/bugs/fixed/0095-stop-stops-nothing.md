# Bug 95: `stop` exited with 0 and stopped nothing

**Found** by an independent tester (a model) that tried the operator's tools by the guides.

**Showed** when `fleet.toml` had lost its end and still parsed, or `keys/` was gone. Handoffs went on.

**Cause.** The last sent fleet file was used only if parsing failed, and a node with no key counted as never exported.

**Fix.** `stop` visits the nodes of the fleet file, of the last one sent, and of every fleet file that a node shows. It names each that it could not
stop, and fails. Other commands must go on supporting nodes that have no key by choice, so they knock at such a node's control port: a 403 means that
it takes orders and that the key is lost. They do that only if some node has a key, since a folder with none may be far from the backplane. Cost: up
to 2 s a command in a fleet that mixes both kinds.

**Test.** `tests/lab/test_backup.py`: `test_stop_finds_the_nodes_that_the_fleet_file_has_lost`, `test_a_lost_node_key_is_not_taken_for_a_choice`.
