# Bug 5203: the device gave UDP answers the wrong source

**Found by** a tester (a model), in 0.6.0.

**How it showed.** One socket talked to two ports of a server, after a lookup for each. All answers from the first port bore the second lookup's address.

**Cause.** A name has an address for each lookup, but the device remembered one address for each name.

**Fix.** It remembers one for each spelling and port, which is how a relay labels an answer. A full table now loses its quietest entry, and no longer all.

**Cost.** None. If one socket uses two addresses that lead to the same server and port, nobody can tell their answers apart, and the later address gets them.

**Test.** `AnAnswerComesFromTheAddressThatItsRequestWentTo`
