# Bug 1547: after an outage, a narrow user's smallest streams waited over a minute (open)

**Found by** the promise check: `--part outages --seed 11`.

**How it showed.** A user whose only decoy was `news` had about 200 streams waiting when the tap came back. 76 that were confirmed in the next seconds then needed over 60 s to send 26 bytes.
Over 200 other streams of that user ended meanwhile. No byte was lost.

**Cause.** Not traced. Those 76 arrived nearly in order, within 7 s. That fits first bytes that had been taken for lost: those queue behind all other lost data, while new small streams and datagrams go first.

**Tried.** Two smaller labs with such a user and only the tap's outage, with and without UDP, showed only bug 314. So no test shows it yet.
