# Bug 1475: anyone with a client can misuse the station

**Found by** a reviewer (a model), by reading [the threat model](../../../docs/design/threat-model.md), [overload](../../../docs/design/overload.md) and [bug 67](../fixed/0067-abandoned-lookups.md). It was once listed as K55.

**How it shows.** Anyone with a client can load the station to its limits, send UDP to hosts that never answer, exceed a small seat's size, learn all decoys or plant names in a census. Over 8,192 lookups at once on a shard can make other users' fail.

**Cause.** Users have no accounts, so limits bind a tunnel and not a person.

**Fix, for lookups.** Once a shard has 4,096 under way, a tunnel that has 32 gets no more. It took 2 tunnels to make other users' lookups fail, and now takes 129.

**Cost.** Meanwhile a tunnel's further names get SOCKS 1.

**Left.** All the rest. A limit for each person needs accounts, which the design rules out. A cap on unanswered UDP was not built, since it would also cut off programs that only send, such as loggers.

**Tests.** `DialerTest.AFewTunnelsCannotTakeAllOfTheResolver` and `test_greedy_user.py`. `AssociationTest.AHostThatNeverAnswersCannotBeFlooded` is expected to fail.
