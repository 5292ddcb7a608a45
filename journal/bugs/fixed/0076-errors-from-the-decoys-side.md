# Bug 76: a decoy's firewall answered the tap's RST, and the censor saw it

**Found by** an independent tester (a model) that tried conditions from other projects' bug reports.

**How it showed.** With the classic host firewall at the decoy (accept established, accept new to 443, reject the rest), a third of refracted flows drew an
ICMP "prohibited" that quoted a RST which the client had never sent. No ordinary flow did.

**Cause.** A tap turns each silenced packet into a RST at that packet's acknowledgement number, which is often too old for conntrack. And it read ICMP errors only on
the client's side: whatever it could not locate from the decoy's side passed. So did segments behind more than four IPv6 extension headers.

**Fix.** `forward_unusual` takes every frame from the decoy's side that could concern a flow and is not a plain segment. It follows chains of any length, outside and in the
quote, and gives segments to the usual code. An error is judged by what it quotes and by its type:

- About a RST near the flow's start, it is dropped whatever its type, since a routing loop would quote a tap's RST too.
- A refusal of any other segment of the flow is dropped. It shows that the socket is gone, also when the segment was a fragment or had a low TTL.
- "Time exceeded", "too big" and "parameter problem" do not depend on the socket, and pass.

A tap that has only the watch, and is not the gate, does the same, because the error may come back before the owner's notice.

Options that lost. To pass only errors whose quoted TTL is low would drop "too big" on split routes while a plain flow is watched, and would pass a firewall's refusal of a
low-TTL segment that did arrive. To mark the tap's RST needs a secret that all taps share, or the censor copies the mark.

**Cost.** A censor's own RST with a low TTL draws no "time exceeded" on a refracted flow, like the SYN of bug 5. A tagged flow that stays plain can lose an
"unreachable" during its watch, which TCP takes as a soft error anyway. ICMP messages and fragments take a slower path; plain segments take the same as before.

**Test.** `tests/tap/decoy_side_test.cpp`, natively and in the kernel, on IPv4 and IPv6: twelve kinds of error, whole and shortest quotes, from the decoy and from a router.
