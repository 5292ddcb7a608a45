# On the whole device, UDP follows a new lookup

Subject: The client and the tunnel

**Problem.** A relay keeps a name's address for as long as that answers, so that [a call stays with its server](../bugs/fixed/1225-udp-session-is-moved.md). On the whole device a program's new lookup never left the machine.
So a VPN or a SIP phone that asked DNS again, on the same socket, stayed with a server that was being retired. Without the client it would have moved.

The options were judged by reading, and only the last was built.

| Option | Against |
|---|---|
| The relay follows the record's TTL | Servers that list other addresses each time would move a working call |
| A lookup reopens every association that has used the name | Their ports change, and any program's lookup breaks another's call |
| A new message, "look this up again" | A change of protocol. It can be lost or overtaken, and the device still cannot tell who asked |
| **A new made-up address for the lookup, and a new spelling for that address** | Uses up to one address a second for a name that is in use by UDP |

The address shows who asked: a call that has kept the old one is not touched. The spelling, `Vpn.example` for `vpn.example`, rides on every datagram, so it needs no message and survives loss.
When a socket's spelling changes, the relay holds its datagrams and looks the name up, in small letters. It keeps the address if that is still listed or the lookup fails, and it keeps the port.

A relay from before this change takes the spelling for a second name. That reaches the new address too, but from another port if the address has not changed.

**Limits.** One socket that uses an old and a new address of one name in turn draws a lookup at each change, and both lead to the same server. A program that asks every second fills the device's table of 65,536 addresses in 18 hours, so an address that nobody has used for so long is forgotten.

Later each spelling got its own addresses (bug 6023), and TCP streams were spelled too ([one address, one server](one-address-one-server.md)).

**Tests.** `DeviceTest.ANameThatIsLookedUpAgain*` and `PeerTableTest.ANewSpelling*`.
