# Bug 23: an early FIN drew no alert in Caddy's place

**Found** by the project's probe benchmark.

**Showed** when the censor sent a FIN in the client's name. About one refracted flow in nine to Caddy answered with a bare FIN. Caddy itself sends `close_notify` first.

**Cause.** A relay answered an early FIN with the ending of the visit that it had drawn. In a fifth of the draws from the lab's profile of Caddy the client resets, because it has left bytes unread. A server says nothing to a reset, so those endings have no alert.

**Fix.** If a FIN comes in such a visit, the relay does what most of the profile's servers did at a client's close. Draws and the profile's format are unchanged, so old clients and stored profiles are not touched.
In the lab, 423 of 423 refracted flows then sent the alert, as did 451 of 451 ordinary ones. Without the fix, 78 of 446 did not.

**Cost.** One pass over the profile's endings for each such FIN. Our own clients send none when their visit ends well.

**Test.** `EarlyFin.GetsWhatTheDecoyAnswersToAFinThoughTheVisitEndsWithAReset`, with a server that sends the alert and one that does not.
