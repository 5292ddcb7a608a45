# Bug 6141: a missing statement counted as the unsafe answer

**Found by** a reviewer (a model), by reading.

**How it showed.** A tap whose table had no `source_filter` served as if its carrier filtered forged sources. A relay whose NATs nobody had stated served, so users could reach private hosts through one.

**Cause.** Both defaults kept older stations running.

**Fix.** Such a tap only observes. The next change writes the key into its table, as `true` if it was sent without one before, and says so. Such a relay serves nobody, and names the command. No migration can answer for it, since only the operator knows its NATs.

**Cost.** `apply` must come before a tap's upgrade, and the answers before a relay's. `roll` applies by itself, and stops at the first relay that has no answers, which it leaves drained.

**Tests.** `test_a_stored_tap_with_no_statement_serves_once_a_change_has_written_one` and `test_a_stored_relay_serves_nobody_and_status_asks_until_it_is_answered`.
