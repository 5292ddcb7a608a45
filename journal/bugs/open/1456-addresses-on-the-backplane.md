# Bug 1456: users' addresses cross the backplane in the clear (open)

**Found** by a reviewer (a model). It was once listed as a part of K54.

**Shows** in every datagram about a tagged flow. Whoever can read the carrier's backplane learns who the users are.

**Cause.** A tap mirrors and emits packets in XDP, under a MAC alone. That also goes around the hosts' firewalls and IPsec.

**Why it stays open.** No fix was tried. It needs a cipher in the data path and a new version of the backplane, which nodes of 0.5.0 would not hear.
To hide the addresses alone is too little against someone who also sees the censor's link: the mirrored bytes, and each packet's size and time, name the flow. MACsec on the backplane's links works below XDP.

**Test.** `Path.NoDatagramShowsAUsersAddress`, which is expected to fail.
