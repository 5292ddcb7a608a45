# Bug 150: two decoys at one address were counted as one

**Found** by an independent tester (a model) that tried the operator's tools by the guides.

**Showed** as 0 flows in `status --decoys` for a site that had carried 64.

**Cause.** A relay found a flow's decoy by its address, and kept the last.

**Fix.** A flow is counted for the decoy that its offer names; one that brings no offer, for the address's. A flow is admitted before its offer, so
the lowest `max_flows` holds for the address, and sites there share one calibration, as they share a server.

**Test.** `tests/lab/test_changes.py`: `test_decoys_at_one_address_are_counted_apart`.
