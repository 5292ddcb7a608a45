# Bug 118: no service behind a firewall that answers SYNs

**Found** by an independent tester (a model).

**Showed** with nftables' synproxy on the user's side. curl worked, the client said `no station on this network`, and the relay counted every flow as `odd_segments`.

**Cause.** The firewall makes the SYN itself, with a fresh TTL, and forwards the client's data, whose TTL is then lower. The relay kept a flow plain if any data had a lower TTL than the SYN, lest it answer bytes that die before the decoy.
The first suspect, a senseless timestamp echo in the firewall's ACK, was harmless.

**Fix.** Data is suspect only if its TTL is also under 32, which outlasts any way from a tap to a decoy. The rule was written twice, and a first try that mended one copy changed nothing. Now it is `Trace::may_expire`.

**Cost.** None on a path of under 32 routers from the tap to the decoy. The tap's own rule for TTLs assumes 30 at most.

**Test.** `test_a_user_behind_a_syn_proxy_gets_a_page` in `tests/lab/test_syn_proxy.py`, and `FollowerTest.TakesDataThatHasPassedMoreRoutersThanAFirewallsSyn`.
`RefusesDataThatMayExpireBeforeTheDecoy` had demanded the bug, by refusing a TTL of 63 after a SYN's 64. It now uses 31.
