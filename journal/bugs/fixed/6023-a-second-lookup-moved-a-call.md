# Bug 6023: a second lookup moved a running call to another server

**Found by** a tester (a model), in 0.6.0.

**How it showed.** A call's name came to lead elsewhere, and its socket sent one datagram to the new answer. All 100 later datagrams for the old answer went to the new server.

**Cause.** `PeerTable` kept one set of addresses for all spellings of a name, and looked it up afresh at each change of the spelling.

**Fix.** Each spelling has its own addresses. A new one starts from those of the name's latest, so it keeps a server that is still listed. A name has at most four spellings in a table.

**Cost.** Spellings count toward a socket's 32 names.

**Test.** `AnOldSpellingStaysWithItsServerWhenANewOneLeadsElsewhere`, `ManySpellingsOfOneNameCrowdOutNoOtherName`
