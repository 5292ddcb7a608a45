# Bug 1125: the client keeps asking for `ipv4only.arpa` in the clear (open)

**Found** by a tester (a model), in [a record under faults](../../runs/second-fault-record-of-050.md). With only IPv6 and no station in reach, the network's resolver sees queries that few programs repeat.

**Cause.** The client [looks for a NAT64](../../decisions/nat64.md) for as long as programs ask and nothing else works, after pauses that grow from 10 s to an hour. It treats a denial like a lost answer.

**Not fixed.** To believe the first denial would cut the user off after one wrong answer, and a resolver that stays silent would still draw repeats.
That was tried, and undone for [bug 1932](../fixed/1932-a-lost-answer-passes-for-no-nat64.md).
The untried lead is to send no query: take the prefix from router advertisements (RFC 8781), and else try `64:ff9b::/96`.

**Test,** expected to fail: `test_a_network_that_has_denied_having_a_nat64_is_not_asked_again`.
