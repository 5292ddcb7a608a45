# Bug 5005: in a one-way outage, a request was done after its error (fixed)

**Found by** a tester (a model), on the running programs.

**How it showed.** For 16 minutes a censor passed handshakes and requests, and dropped the answers. A site had stopped reading. The programs were reset at 964 s, and the site got 4 of 4 whole requests at 980 s.

**Cause.** The two ends counted different silences. The client's horizon ran from the last record that it had heard. The relay's ran from the last frame that it had heard, and each new flow's cookie renewed that.

**Fix.** Both count from the same event: the last whole record that the client's TCP has taken. Part of a record does not count, since a censor that freezes flows passes that much. The opening of a stream used to count as contact, so that a stream after a long sleep was not reset at once. Now each stream's wait begins no sooner than its own opening.
The older time of contact stays for seats and for what gives way, where a client that is heard is there.

**Not built.** Only the tunnel's own acknowledgements would be proof against a censor that forges TCP's. A quiet client sends none for minutes, so a relay would either give up inside the promised 15 minutes, or make idle clients buy a visit every 10 s. That case is part of [bug 3300](../open/3300-acknowledged-bytes-follow-a-clients-own-error.md).

**Cost.** Two words for each flow.

**Tests.** `AbsenceTest.NorOnceOneThatIsHeardButHearsNothingMayHave`, and `AbsenceTest.ANewStreamIsNotResetThoughItsDestinationAnswers*` for the other side of the rule.
