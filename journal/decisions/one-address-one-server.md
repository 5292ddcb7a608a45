# One made-up address is one server

Subject: The client and the tunnel

**Problem.** A program expects one server at one address. Behind the device, each socket had its own lookup at the relay, and 8 of 16 reached a name's other server (bug 6035).

Only the last option was built. The others lost on paper.

| Option | Why not |
|---|---|
| Order a name's addresses by a hash of the tunnel | It needs no state, but sends half of the users to a server that its name lists second as a spare |
| Remember each tunnel's last server for a name | A list of visits that outlasts them, and one more limit |
| Stay with a server even once it is not listed | A proxy user with one long connection would never follow a name that has moved |
| Go by the name, whatever its spelling | The device keeps an association for five minutes, so a new lookup would not get a program away from a dead server |
| **Join the server to which the tunnel has a socket of that spelling, while it is listed** | Leaves bug 6240 |

The third option came back later, for spellings that are marked as the device's: see [the tunnel of 0.6.1](tunnel-of-061.md).

Older relays look a name with capitals up as it is, so they serve newer clients as before.
