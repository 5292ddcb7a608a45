# Bug 2160: a server's larger initial window was learned as 10

**Found** by a developer (a model), during an attempt at [bug 1454](../open/1454-sound-sites-are-refused.md).

**Showed** in surveys of the lab's `docs`, with CUBIC and `initcwnd` 16 or 20. All three profiles said 10, from 20 visits or 64. A relay then starts with a smaller window than that decoy, which a censor can count.

**Cause.** For CUBIC the window came from the capture alone. The learner counts only the first pause after a silence, and keeps 10 unless another value fits those better. The loss trial had counted the window, and threw the count away.

**Fix.** The trial's count goes into the profile, as it did for BBR. Any but 10 must show in two tries, since a stall can add a loss probe.

**Cost.** One more handshake with such a site. A profile that is listed keeps its window until it is learned or probed again. Addresses with different windows still share one.

**Test.** `test_a_probe_learns_a_servers_initial_window`.
