# Bug 3202: a decoy's reboot was taken for a censor's ban (fixed)

**Showed** when the busiest decoy was silent for 25 s during a download. The client said `avoiding bursts`, and downloads ran at half their rate for six hours.

**Cause.** A download is always a burst of connections, so any outage of one decoy that lasts over 10 s has the shape of a ban.

**Fixed.** It takes a second such outage within an hour. A user whose censor does ban bursts pays with one more ban, unless two decoys were banned together.
Letting the spacing fade within minutes was weighed and not built: such a user would draw a ban each time that it had faded.

**Left.** Two reboots within an hour, or one of a machine that serves two decoys, still count.

**Test.** `Bursts.ADecoysRebootIsNoBan`.
