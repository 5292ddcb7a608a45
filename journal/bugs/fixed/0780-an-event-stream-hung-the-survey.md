# Bug 780: an event stream hung the survey

**Found** on the first try of a site whose page holds an `EventSource`. The visits were learned, and then the survey did not end; it was stopped after seven minutes. It saves only when all its sites are done, so one such site held up all.

**Cause.** To time a server's idle timeout, the probe plays a visit and awaits every answer. Its limit of 60 s was for each record, and each event renewed it.

**Fix.** It draws a visit that was answered in full, if the profile has any. Otherwise it awaits no answer that the real client did not, and the timeout stays the long default. No visit may take over five minutes.

Test: `test_a_probe_does_not_wait_for_the_end_of_an_event_stream`.
