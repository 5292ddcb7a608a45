# Bug 352: a relay sent no TCP keep-alive where its decoy does

**Found by** an independent tester (a model), on the running programs.

**How it showed.** Caddy sends a keep-alive after each 15 s of silence. With the client stopped in mid-visit, 35 of 35 refracted flows had none in 50 s, though the profile had been probed. An ordinary flow had three.

**Cause.** The relay's TCP can send them, and a profile has had a field for it from the start. But only the learner set it, from visits, and those are seldom silent for so long.
`profile probe`, which does fall silent, looked only at records. The lab's probes of silence leave bare ACKs out, and so missed it.

**Fix.** The probe, and so a survey, makes one more visit and falls silent. It counts the segments that its socket gets, which needs no privilege, and stores the shortest silence that one without data ended.
The same run then had keep-alives on 33 of 33 flows, after 15.13 to 15.36 s, and the ordinary flow after 15.13 or 15.14 s. No format changes.

**What lost,** on paper. To count on the connection that waits for the timeout saves a visit, but there the answers to [our own keep-alives](0328-outage-stores-a-wrong-timeout.md) look the same.

**Cost.** One more visit for each probe, which takes no longer. A listed profile has no keep-alive until it is probed or learned again.

**Limits.** The field is one number, so an unanswered keep-alive is repeated at the same interval, nine times in all. That is Go's default. One that comes later than `--seconds` is not learned.
This fix caused [bug 401](0401-lost-ack-shortens-the-keep-alive.md) and [bug 402](0402-successor-restarts-idle-timers.md). It stays, since without it every idle flow to such a decoy shows, with no fault at all.

**Test.** `test_a_probe_learns_a_servers_tcp_keep_alive`.
