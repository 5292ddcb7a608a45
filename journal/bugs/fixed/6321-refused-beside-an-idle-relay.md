# Bug 6321: streams were refused beside an idle relay

**Found by** a tester (a model), on the running programs, in one run.

**How it showed.** At a relay with 1,024 descriptors, nearly all pages failed for 70 s while another relay was idle.

**Cause.** Only a line moves users, and a lack of descriptors makes none. The relay refused each stream as over a limit, and the client passed that on. For a lack of ports it already tried another relay.

**Fix.** One rule for both: a stream that a relay refuses for a lack of its own asks another, at most once in two minutes. Taps give no new tunnel to a relay that is so short. It works with older relays too.

**Cost.** If no relay has room, one such refusal in two minutes comes 4 s later.

**Test.** `Portless.SoDoesOneThatItsRelayHasNoDescriptorFor`. The tester's run was not repeated.
