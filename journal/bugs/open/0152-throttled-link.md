# Bug 152: streams hung on a slow link (partly fixed)

**Found** by an independent tester (a model) that tested the client.

**Showed** with no fault at 128 kbit/s, and less often at 256: 39 of 48 streams had no byte and no error for over a minute. Directly, the same answers took under 40 s.

**Causes.** The link's meter starts at 6 MB/s and faded only as bytes passed, and late flows counted as frozen, so the client started ever more. That was thought to be all, but with few flows streams still stood while the link was full.
The tunnel forgot a frame when it sent it again, after 5 s. Where every acknowledgement took longer none counted, and the same bytes went round for ever.

**Fix.** The tunnel remembers a frame for 30 s. The client also found a slow link within about 2 s, and then kept to few and light flows, was patient with them, and bought room for acknowledgements.
That part caused bug 226 and is undone, so today's row is the tunnel's part alone.

| In the lab, 12 users, one run each | Of 24 streams, lost or silent for 60 s |
|---|---|
| Before | 21 |
| The client's part alone | 8 |
| The tunnel's part alone | 5 |
| Both | 0; the longest wait was 24 s |
| Both, with the final bound of 36 KB/s | 0; the longest wait was 44 s |

**Still open.** Some streams are silent for a minute. Even with both parts, the first six or seven visits start before the link is known, and play to their end. They share it so thinly that bytes are still sent twice, and 8 to 12 of the 18 streams that ran three at a time were not whole after 100 s.
A relay of 0.3.0 lacks the tunnel's part.

**Tried since, and not kept.** The relay measured how long records take to reach the client's TCP, and let its 5 s of patience and its 600 ms for an overtaken flow grow with that, up to 20 s.
It also sent lost bytes in the order in which their readers need them. A client started no heavy visit, and one flow a decoy, while two flows each had a record that kept arriving for over 1.5 s, which a frozen flow never has.

| Three streams of 200 KB a user, for 110 s, side by side in one lab | Mean KB that came | Silent for 60 s |
|---|---|---|
| As it is: first run; second | 87; 95 | 0 of 9; 1 of 24 |
| Patience | 134 | 0 of 9 |
| Patience and order: first run; second | 140; 114 | 0 of 9; 6 of 24 |
| The client's rule | 98 | 3 of 9 |
| All three | 175 | 0 of 9 |

Patience brings more bytes, but a reader's next ones also wait longer in a flow that crawls, and the larger run had more silence. All three together are the lead; nine streams show little, as the first run of patience and order did.

**Cost.** An ended flow whose frames were never acknowledged stays on record for 30 s, not 5.

**Tests.** `TunnelTest.GetsOnThoughEveryAcknowledgementComesAfterTheResend`. `tests/lab/test_throttled_link.py` is still expected to fail, at its limit of 100 s. The client's model does not show the bug: its TCP has no timeouts.
