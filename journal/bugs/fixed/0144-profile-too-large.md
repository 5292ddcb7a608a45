# Bug 144: a profile of over 8 MiB blocked every later message to clients

**Found** by an independent tester (a model) that tried the operator's tools by the guides.

**Showed** with a profile of 9.3 MB: the client got no profile, no new bundle and no word of a drain.

**Cause.** A tunnel carries no message over 8 MiB, and the relay waited for it at the head of its queue.

**Fix.** `refractctl` refuses a profile of over 8 MB. A larger limit would need new clients. Relays send only a decoy's present profile, so earlier
ones may be larger.

**Test.** `tests/operator/test_refractctl.py`: `test_a_profile_that_no_client_could_be_sent_is_refused`.
