# Bug 370: `recover` ignored a `--from` that names no node

**Found** by a developer (a model), by reading.

**Showed** as a `recover --from relay7` that rewrote the folder and exited with 0, at a station with no such node.

**Cause.** The name was looked at only if no state was both the newest and whole.

**Fix.** A name that neither the folder nor a node's fleet file has is refused before anything is written.

**Cost.** None.

**Test.** `test_recover_refuses_a_name_that_no_node_has`.
