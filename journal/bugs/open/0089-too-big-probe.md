# Bug 89: one ICMP "too big" tells a refracted flow (open)

**Found by** an independent tester (a model) that tried conditions from other projects' bug reports.

**How it showed.** After the error, the decoy's next SYN-ACK to that client had a smaller MSS for 48 of 50 ordinary flows, and for 0 of 12 refracted ones.

**Cause.** Linux remembers a path's MTU only if the error quotes a live socket. The decoy's was reset at the handoff, and the error goes to the relay.

**Fix.** None. Two messages that a tap could send in its place were tried against Linux, in a pair of namespaces:

| The error quotes | Open host | Host with the usual stateful firewall |
|---|---|---|
| The segment, with no socket behind it | Ignored | Ignored |
| An echo reply that was never sent | Lowers the MTU | Ignored |

The second works only without a firewall, and has taps forge packets at a site that has agreed to nothing. It was not built. Lowering the MSS in later SYN-ACKs at the tap would alter untagged flows, against P3.

That leaves no way within this design. The next SYN-ACK belongs to an untagged flow, so P3 lets only the decoy's own state change it. Behind a firewall only an error that quotes a live socket changes that state.
A relay would have to keep the decoy's socket alive for as long as the flow, and so go on as its client, on a visit that is not the one that the censor sees. The server would still close it at a time of its own.

**Test.** `tests/lab/test_path_mtu.py`, which is expected to fail.
