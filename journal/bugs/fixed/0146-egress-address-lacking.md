# Bug 146: an egress address that the host lacks was accepted

**Found** by an independent tester (a model) that tried the operator's tools by the guides.

**Showed** as a relay that was `ready` and failed all its users' streams.

**Cause.** Only `--check` looked.

**Fix.** A relay looks at its start, and at each address that a reload adds, and refuses. One already in use is not judged again, or its loss would
hold up a `stop`. So an address that the host loses while the relay runs still goes unnoticed.

**Test.** `tests/lab/test_changes.py`: `test_a_relay_refuses_an_egress_address_that_its_host_lacks`.
