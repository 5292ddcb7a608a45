# Bug 6230: a farewell that went to a missing address family waited for seconds

**Found by** a developer (a model), who gave a test back its bound of 3 s.

**How it showed.** After a cut, the relay of a tunnel that was given up learned so 3.4 to 3.8 s after it had heard the client again, on two seeds of eight. On the others it took 0.2 s.

**Cause.** During the cut a decoy's addresses take turns. If it was IPv6's turn and the client has none, the farewell's flow failed at once, and nothing followed until the next reminder. The forecast that the bound had been eased for only changed whose turn it was.

**Fix.** It went with f52f4748, by which a decoy returns after an outage to the address that last served. With that, 300 seeds all took under 0.3 s.

**Tried before that.** The next reminder was made due at once when such a flow had not connected and another address was left. The eight seeds then took 0.2 s too. It was dropped as needless.

**Test.** `SlowListener.TellsItsRelayThatItHasGivenTheTunnelUp`.
