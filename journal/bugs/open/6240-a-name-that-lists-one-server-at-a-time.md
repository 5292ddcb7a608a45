# Bug 6240: a made-up address leads to several servers if its name lists others each time (open)

**Found by** a developer (a model), while fixing bug 6035.

**How it showed.** A name server gives one server of a pool at each lookup. Two sockets to one made-up address, opened over 5 s apart, then reach two servers. So they may if the first has closed, or is in another tunnel.

**Cause.** A new socket joins a server only while the name still lists it, and only within a tunnel.

**Fix.** None yet. A relay cannot tell the device's kept answer from a proxy user's name, which must follow DNS when it moves. The stream's request would have to say which it is, and that changes the wire.

**Cost.** None.

**Test.** `OneServerTest.SoTheyDoIfEachLookupListsAnotherServerAlone`, an expected failure
