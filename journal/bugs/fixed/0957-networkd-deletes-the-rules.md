# Bug 957: systemd-networkd deleted the routing rules

**Found** by two testers (models). Once networkd had set up any link, no program had a network, while the client said `connected`.

**Cause.** networkd deletes all foreign rules but those of the protocol `kernel`, and ours were set once.

**Fix.** They have that protocol, and the [keeper](0951-down-resets-in-the-clear.md) restores what others delete.

**Cost.** Our rules are now known by their priorities. The keeper runs some 25 short commands at each change of the network, and every 20 s. Idle and with no client, that took 0.3 s of processor time in 42 s.

**Tests.** `test_every_rule_has_the_protocol_that_networkd_spares`, `test_what_another_program_takes_away_is_put_back`.
