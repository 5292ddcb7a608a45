# What changes in the tunnel for 0.6.1

Subject: The client and the tunnel

**Problem.** The protocol between client and relay was to change once for this release, and each end must work with the other of 0.6.0. So a model read the open bugs that lose data or answer wrongly, and those that name the protocol, and asked of each whether its fix needs anything new on the wire.

## What changed

The version stays 2. An end of 0.6.0 ignores unknown notices, and looks a name up in any letter case. With such a peer, each bug is as it was.

| Bug | On the wire | What is left |
|---|---|---|
| 1329, writes vanish after a site's reset | Notice 64, *cut short* | A reset behind the site's last byte. Its file has the proof |
| 3300, a half-closed upload follows the horizon's error | Notice 128, *waits* | Programs that the client cannot see, and the cases in its table |
| 6240, one address and several servers | A name's last two letters say that it is the device's kept answer | Another tunnel, a long gap, a short name |
| 1363, a second dial | Nothing: the client knows which flows the relay cannot have read | Ports 80 and 443, by choice |
| 700 and 3830, [a long line](a-cheap-line.md) | A last byte of the seat message: the seconds to stay away. A byte behind the greeting: a hint that the seat is small | The hint is absent if the greeting ends its record |

## What needs no protocol

| Bug | Where a fix would be |
|---|---|
| 1362, a closed program misses an error | None can be whole, since the program's own kernel holds 2 MB. Smaller buffers would narrow it, and each end sets its own |
| 1361, a request that was given up arrives late | None: the client gets the same bytes and FIN from a program that wants them delivered. So it has nothing to tell the relay |
| 3300, a killed client or a relay that is taken for dead | None: no message passes. Against forged TCP acknowledgements, the client alone could count its horizon from its last flow |
| 825, 1781, 1881 | Between the client and the program's kernel |
| 1725 | The client's HTTP proxy |
| 6100, 1224 | The relay's sockets and its policy |
| 1129 | The device |
| 1305 | The probe and the relay's TCP. It needs a state, and a habit in the profile |
| 5900, "Connected" while no page loads | The client sees that each relay sends its streams away |
| The library's dial passes its error as a SOCKS reply | Within the client. An end's code already has the cause |
| 1522, no way to a newer bundle | No relay is in reach, so the tunnel cannot help |
| 1528, a full station looks like none | A refused flow is a plain visit, which carries no word of ours |

## What would need it, and was not built

| Bug | Why not |
|---|---|
| 301, no page behind a freeze if the decoy sets no cookie | No frame could help, since such a visit has no byte upward to carry one. More bytes would change the visit |
| 36, a successor misses a flipped bit | A second tag costs every record up to 16 bytes and a second pass, for the moment between a relay's death and the client's first filler |
| 6240 across tunnels | See below |

## The designs for 6240

Only the last was built.

| Option | Why not |
|---|---|
| The relay reports the server's address, and the client dials that from then on | It alone outlasts a tunnel. But a dead server then costs a dial's whole timeout where it now costs 1.5 s, and two names of one server get each other's datagrams. The report also comes behind bundles, so FTP's second connection could be sooner |
| The request names both the host and that server | A relay of 0.6.0 would look the whole text up. A tunnel's first streams leave before the client knows the relay's version, and those are the very streams that need it |
| A flag behind the port | A relay of 0.6.0 would send it to the destination |
| Any capital marks the name | A proxy user's `Example.com` would stop following DNS |
| **A capital behind a small letter at the name's end** | It costs no byte, and no person writes so |
