# Bug 1125: the client keeps asking for `ipv4only.arpa` in the clear

**Found** by a tester (a model), in [a record under faults](../../runs/second-fault-record-of-050.md). With only IPv6 and no station in reach, the network's resolver sees queries that few programs repeat.

**Cause.** The client [looks for a NAT64](../../decisions/nat64.md) for as long as programs ask and nothing else works, after pauses that grow from 10 s to an hour. It treats a denial like a lost answer.

**Fix.** The client asks the system's name servers itself, so it can tell a denial from a lost answer, which [`getaddrinfo` cannot](1932-a-lost-answer-passes-for-no-nat64.md). A network that has denied, or has named its prefix, is not asked again until the client's address changes.
Other addresses in an answer are a sign-in page's, and are not believed. On Windows the system's own code for a denial counts; that was not tried.

| Not built | Why |
|---|---|
| No query: `64:ff9b::/96` | Networks with a prefix of their own would lose service. On one with no NAT64, SYNs to that prefix would show more than the query |
| No query: router advertisements (RFC 8781) | A program without privileges cannot ask for one, and would wait minutes for the next |
| Find the prefix in a decoy's own AAAA record | A decoy that has IPv6 gets no made-up record, and the censor knows the decoys' names too |

**Cost.** After a wrong denial the client must be restarted. A resolver that stays silent is still asked again, after pauses that grow to an hour.

**Tests.** `test_a_network_that_has_denied_having_a_nat64_is_not_asked_again`, and `test_a_lost_answer_that_the_system_calls_a_denial_is_asked_again`.
