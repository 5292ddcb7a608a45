# Bug 309: eight dead names cost a user the tunnel

**Found** by an independent tester (a model) that tried to break the second fix of bug 212, which caused it. No release had it.

**Showed** on the real programs, when a user of a sound relay loaded a page with eight names that do not exist. Seven did no harm.

- If the relay then filled up, or the user's source was at its limit of new tunnels, every new stream failed while the old tunnel still held a place.
- If the other relay had a dead uplink, the user was moved there, and got no page for minutes.
- With a lasting stream open each time, one user came to have eight tunnels, and seven to eight times the idle traffic.

**Cause.** The relay took eight dials in vain for a sign that its uplink was dead, and sent the client away. On a quiet relay one user's names make that sign. It checked that it had room for the client, but kept none, and the same dials told the taps to prefer another relay.

**Fix.** That rule is gone. Keeping a place for the client would mend only the first of the three, and a higher count would only take a longer page or a program that retries.

**Cost.** The rest of bug 212 came back, until [its later fix](0212-a-relay-with-no-uplink-drew-users.md): users of a relay whose uplink was dead stayed there until it was drained. That takes a fault that the operator can see, and this took only plain use.

**Test.** `SessionTest.AUserWhoAsksForDeadNamesKeepsTheTunnel`.
