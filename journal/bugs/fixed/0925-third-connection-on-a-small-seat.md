# Bug 925: on a small seat, a host's third connection got no reply and no error

**Found by** a reviewer (a model) by reading, and shown by a tester (a model) on the running programs.

**How it showed.** With 22 users in line for a turn, another opened six connections to one host. Two opened at once, and four had no SOCKS reply after 75 s.

**Cause.** On a small seat the client holds a host's further streams back until its turn. It restarted their clocks at every plan, so no limit ever ran out.

**Fix.** Their clocks run from when they were opened. After half of their 45 s they are dialled anyway, and then wait for the turn as confirmed streams.

**What lost,** on paper. To refuse them would fail every page in a line of over 45 s, which now arrives whole.

**Cost.** In a long line such streams take 66 KB each at the relay, and their handshakes share the small seat with chats.

**Test.** `SeatTest.EveryConnectionToOneHostIsAnsweredThoughItsTurnIsFarOff`.
