# Bug 1125: the client kept asking for `ipv4only.arpa` in the clear

**Found** by a tester (a model), in [a record under faults](second-fault-record-of-050.md). With only IPv6 and no station in reach, the network's resolver sees queries that few programs repeat.

**Cause.** The client [looked for a NAT64](nat64.md) for as long as programs asked and nothing else worked, after pauses that grew from 10 s to an hour. It treated a denial like a lost answer.

**Fix.** Any answer, a denial or a prefix, holds until the client's own address changes. Only a question without an answer is repeated.
That much must stay: a withheld answer looks like a lost one, and a client that gave up would stay cut off after every outage at its start.

To try `64:ff9b::/96` unasked would put decoys' translated addresses on a network with no translator, which shows more than a query. Many networks advertise no prefix (RFC 8781).

**Cost.** After a wrong denial, as by a sign-in page, the user must restart the client or join the network anew.

**Test.** `test_a_network_that_has_denied_having_a_nat64_is_not_asked_again`.
