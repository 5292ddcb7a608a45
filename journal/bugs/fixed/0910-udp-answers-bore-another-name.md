# Bug 910: one name's UDP answers came as another's

**Found** by a reviewer and by four independent testers (all models).

**Showed** when one socket asked two names of one address and port. 29 of 30 answers to the first came as the second's, through a relay and with `--direct`.

**Cause.** One socket served both, and its table kept one name for each address and port. That table was written twice.

**Fix.** `tunnel::PeerTable` serves the relay and `--direct`. A name whose address and port are taken on the first socket gets a further one, so the socket at which an answer arrives tells the name.
When all 33 of a family are taken, the quietest is closed and opened anew, on another port. A peer that is crowded out of the table leaves a trace, which keeps its socket from other names for the rest of its 5 minutes.

| What lost, on paper | Why |
|---|---|
| Matching answers to questions in order | One lost datagram misnames all that follow |
| Passing each answer under every name | Half of the copies are wrong |
| A socket for every peer | ICE needs all peers to see one port |

**Cost.** A server that is reached by two names, or by its name and its address, sees two ports. Further sockets come from the [shard's spare ones](0938-dials-took-all-descriptors.md), and a datagram for which there is none is dropped.
With `--direct` an association now keeps 32 names looked up, where it kept 256, and prefers IPv4 as a relay does.

**Tests.** `AssociationTest.EachNameOfOneAddressGetsItsOwnAnswers`, the same in `DirectDatagrams`, and `PeerTableTest.*`.
