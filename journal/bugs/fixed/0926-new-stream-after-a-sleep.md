# Bug 926: a new stream after a sleep was connected, and then reset

**Found by** a tester (a model), on the running programs.

**How it showed.** Laptops slept for 60 to 75 s in mid-download. Of the streams that they opened at once on waking, 12 of 24 were reset right after SOCKS's success.

**Cause.** After 30 s of silence a client's records do not count as contact, since they may be old ([bug 360](0360-held-up-records-count-as-contact.md)). So the relay dialled and confirmed the new stream in a tunnel that it took for deserted, and ended it for that.

**Fix.** A record that opens a stream is contact. The longer wait of [bug 920](0920-silence-counted-as-death.md) alone would only have moved the race to sleeps of 15 minutes.

**Cost.** If such a record was held up and its client has gone, the relay's wait counts from its arrival.

**Test.** `AbsenceTest.ANewStreamAfterASleepOfAnyLengthIsNotReset`.
