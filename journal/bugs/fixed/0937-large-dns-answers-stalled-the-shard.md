# Bug 937: one user's large DNS answers overloaded a shard

**Found** by an independent tester (a model), on the real programs.

**Showed** with names of 4,000 addresses each. At 13 to 26 streams a second the shard took 0.4 to 0.7 cores, and refused other users' flows.

**Cause.** Parsing and ordering an answer were both quadratic, and took 20 ms on the shard's thread.

**Fix.** The [new reader](0934-a-wildcard-alias-could-not-be-reached.md) stops after 16 addresses or 64 records. The same trial then opened 138 streams a second with 0.12 cores, and no flow was refused.

**Cost.** A name whose first 16 addresses of each family are forbidden counts as forbidden.

**Test.** `ResolverTest.OnlyTheFirstAddressesOfALongAnswerAreRead`.
