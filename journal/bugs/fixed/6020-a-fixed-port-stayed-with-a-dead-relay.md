# Bug 6020: a fixed UDP port stayed with a dead relay

**Found by** a tester (a model), in 0.6.0.

**How it showed.** Under the device, a program sent from a fixed port while its relay's uplink was dead. New sockets on that port had neither an answer nor an error, though a second relay was sound.

**Cause.** The device knows a socket only by its port, and each datagram renewed the association. An association waits out a dead uplink, which suits the proxy, where a program can ask for another.

**Fix.** After 10 s of sending with no answer, the device opens a second association as a trial. A relay with no way out sends that to another. If it is granted in another tunnel, and 2 s more bring no answer, the port moves there. To look only at whether the tunnel still takes streams would fail a machine whose only traffic is that port's, since a client learns of a dead uplink by opening a stream.

**Cost.** A port that only sends opens and closes an association every 10 s. It also changes its exit address once its relay takes no new streams. The tester's script was answered after 14 s.

**Test.** `UnansweredPortTest.*`
