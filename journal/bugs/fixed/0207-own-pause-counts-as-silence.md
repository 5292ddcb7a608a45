# Bug 207: an idle stream was reset 30 s into an outage, not after 45

**Found** by an independent tester (a model) that tested the client.

**Showed** for a user whose working decoy serves large files: in an outage of 38 s, 9 of 19 idle streams were reset, after 30 to 37 s.

**Cause.** The 45 s ran from the relay's last word. Such a client pauses for up to 15 s between visits (see bug 72), and a relay cannot speak meanwhile.

**Fix.** They run from the first flow that was started after that word, and from 15 s after it at the latest. So a relay now waits 65 s for a client, in place of 50. [Bug 213](0213-a-destination-waited-over-a-minute.md) has since made those 10 and 58 s.

**Cost.** The destinations of a client that was killed are reset 15 s later, and a drain waits that much longer for it.

**Test.** `Client.ItsOwnPauseDoesNotShortenAnIdleStreamsWaitInAnOutage`.
