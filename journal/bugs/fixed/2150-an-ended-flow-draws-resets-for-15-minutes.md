# Bug 2150: an ACK to an ended flow draws a reset for 15 minutes

**Found by** a developer (a model), as what remains of [bug 2022](2022-a-syn-from-a-decoy-draws-a-reset.md).

**How it shows.** In whole-device mode, an ACK with the addresses and ports of an ended flow draws a reset for 15 minutes. By its defaults, Linux's stateful firewall forgets a flow 10 s after a reset, or 2 minutes after a close.
That shows the mode to whoever saw the flow and can send to the machine, or tries every local port from a decoy's address.

**Cause.** The filter cannot tell that ACK from a decoy's late segment, which a browser's machine would reset.

**Fix.** The filter forgets a flow as Linux's firewall does: 2 minutes after its last packet, or 10 s after a reset from either end. Any packet of the client's own socket notes it anew, so an idle open flow loses nothing.

**Cost.** A decoy's FIN that comes over 2 minutes after the client's draws no reset. We had avoided that, but the machine already acts as one behind a firewall, and there it draws none either.

**Test.** `test_a_flow_that_was_reset_is_forgotten_as_by_a_firewall`.
