# Bug 27: a gap in the sequence at one handoff

**Found** by the project's own run on 13 machines, in one handoff of 9,613.

**Showed** as a relay's first packet that began past the decoy's last byte. No fault was named.

**Cause.** Not traced. If the backplane lost the relay's first packet, it is fixed: a gate has since held back whatever lies beyond an owner's first bytes (`leaves_gap`).

**Open**, because that cannot be shown.

**Test.** `test_no_handoff_leaves_a_gap_on_a_lossy_backplane` in `tests/sim/test_campaigns.py` checks the right behaviour with up to 3% loss. It **does not show the bug**, so its mark is not strict.
