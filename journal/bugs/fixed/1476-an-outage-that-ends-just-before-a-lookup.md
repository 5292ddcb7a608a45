# Bug 1476: an outage that ends just before a lookup still moves a call

**Found by** a developer (a model), by reading, while fixing bug 1309. It was shown only in a unit test.

**How it shows.** The datagram that starts a lookup, after 10 s of silence, is also the first to get through. The resolver answers before the peer does, and lists only another server. The call goes there.

**Cause.** A prompt and whole answer is believed at once.

**Fix.** A name keeps its old address for a second after the lookup, and for good if that answers meanwhile.

**Cost.** A name that has really moved is followed a second later. A peer whose round trip is over a second can still lose the race.

**Test.** `SilentPeerTest.ItStaysIfAnOutageEndsJustBeforeTheLookup`.
