# Bug 73: a greeting was acted on before it was authenticated

**Found by** a reviewer (a model), by reading.

**How it showed.** A holder of the tag key alone could greet a flow in the name of the tunnel's relay. The client dropped its tunnel and reset its streams. No data was exposed.

**Cause.** A greeting is sealed under a key that taps can compute. Only the next record, under the new tunnel's key, shows that a relay made it.

**Fix.** A greeting now only puts the old tunnel in doubt, which that relay's next word ends. The tunnel is dropped once a record has opened in the new one.

The whole greeting cannot wait for that: a visit may have no further record until the client has spoken.

**Cost.** After a relay's restart, the old streams get their error one record later.

**Test.** `ClientTest.AStreamOutlivesAGreetingThatNoRelayMade`.
