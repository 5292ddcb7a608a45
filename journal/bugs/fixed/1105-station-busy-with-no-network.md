# Bug 1105: with no network, the client said that the station was busy

**Found by** a developer (a model), while checking the fix of [bug 920](0920-silence-counted-as-death.md).

**How it showed.** The network went just as new flows had started. The client said `no network`, after 30 s `station busy or away` or `handshakes fail`, and only after 50 to 60 s `no network` again.

**Cause.** A flow that is cut in or just after its handshake times out 30 s later. It then counted as the latest news, and as the one that had got furthest, until a dozen more had failed.

**Fix.** Once flows have shown that there is no network, one that began before all of them no longer counts. One whose handshake had a late answer still does, since that is how a slow network shows.

**Cost.** None is known.

**Test.** `Client.AFlowThatWentWithTheNetworkDoesNotSpeakForItLater`.
