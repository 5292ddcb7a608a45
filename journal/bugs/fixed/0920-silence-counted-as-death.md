# Bug 920: an outage of a minute lost bytes that the relay had acknowledged

**Found by** a reviewer (a model) by reading, and shown by a tester (a model) on the running programs.

**How it showed.** The censor dropped every packet for 65 s, or the only tap was cut off for as long. Six of seven uploads lost from 60 to 568 KB that the relay had acknowledged beyond a gap. No node had crashed.
The same cause reset streams after a laptop's sleep of a minute, beside a tap that was silent or draining, and at a relay that refused a tunnel's flows ([bug 820](0820-a-tunnel-is-shut-out.md)).

**Cause.** Silence counted as death: after 45 s at the client, and after 58 s at the relay. Those times came from our own rule that nobody waits for a minute. It cannot hold together with P2, since an outage and a crash look alike.

**Fix.** A confirmed stream ends on evidence, or after `kLongestOutage`, 15 minutes, which is about what Linux gives a TCP connection. The relay's time is derived from it.

- A tunnel with no confirmed stream has nothing to lose, and still goes after 45 s.
- After 45 s of silence a tunnel is in doubt, whatever the cause. New streams then seek another, and fail in 10 s.
- Probes then start at most every 2 s, and each decoy has an equal part of the idle budget for those that stay plain.
- An absent user's tunnel holds no place and no seat, and is shed when room is short ([bug 924](0924-departed-user-keeps-a-relay-full.md)).
- At the daily cap the client says farewell even if no flow is under way. It used to leave that to the relay's 58 s.

**What lost,** on paper. One budget for all probes, in turn: after a visit of a megabyte nothing would be tried for 40 s, and the end of an outage would show that late.
Only the lightest decoy: that is [bug 922](0922-resting-decoys-not-probed.md) again.

**Cost.**

- While no flow reaches the relay, a program waits where it used to get a reset. So it does after a crash that no relay can report: at a station whose only relay stays down, and in [bug 277](../open/0277-late-errors-after-a-power-loss.md).
- The destinations of a client that was killed or cut off for good are reset after 920 s, not 58. Their sockets and buffers stay as long, and so does a drain, whose default wait is now 1,200 s.
- A client in an outage goes on probing for 15 minutes, within 25 MB by default, even if its programs have left.
- Probes that keep to the budget find the end of an outage late. After a tap had been silent for 100 s, new streams worked within 4 s, and four open chats went on after 6 to 22 s.
- A client of 0.5.0 still gives up after 45 s, though its streams now outlive a sleep in which its clock stands.

**The judge.** `silent_cut` used to convict a killed client's destination that waited 60 s. Now the origin goes on watching such a socket, the record lasts until the relay's time is up, and the judge demands the reset by then. All other waits count as before.

**Tests.** `Faults/Outage.*` has outages of 1, 10 and 14 minutes of three kinds, and `AbsenceTest.BytesAcknowledgedBeyondAGap*` the relay's side. `tests/lab/test_outage.py` runs the real programs.
