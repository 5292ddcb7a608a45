# Bug 27: a gap in the sequence at one handoff

**Found** by the project's own run on 13 machines, in one handoff of 9,613.

**Showed** as a relay's first packet that began past the decoy's last byte. No fault was named.

**Cause.** Not traced. The likeliest is that the backplane lost the relay's first packet.

**Fix.** The present rules cover that, and any other cause that lies before the gate. A claim names the decoy's last byte, and is refused unless the gate has passed exactly that far (`take_claim`).
The gate then passes nothing beyond that byte until the owner's first bytes have followed it (`leaves_gap`). What remains is a loss beyond the gate, which strikes ordinary flows alike.

**Test.** `Path.NoGapOpensAtTheHandoff` and `Path.APlayedLossLeavesNoGapBehindTheDecoysLastByte` show the rule.
`test_no_handoff_leaves_a_gap_on_a_lossy_backplane` in `tests/sim/test_campaigns.py` checks it with up to 3% loss.
