# Bug 302: after an outage the decoy that had worked was not tried

**Found** by an independent tester (a model) that tested the client.

**Showed** with 48 decoys, for users whose working ones were poor at opening tunnels. After 70 to 100 s without a network some had no page for 40 s or more, where a new user needed 2 to 4 s.

**Cause.** There were three.
1. Each try for a tunnel went to the best opener that was not at rest. A trial that failed gave way to a fresh one of its kind, so there always was such a one.
2. A program that connected caused a try only in the state `no network`, and not after cut hellos.
3. On a host with no IPv6, a try of that family failed at once. If it ended its decoy's round of addresses, it cost a whole pause of 32 round trips.

**Fix.** Every other try goes to a decoy that has served, in this run or an earlier one, and so does the first after an outage. It need not have rested, unless untried decoys wait.
A program causes a try whenever the client is cut off and its last handshakes have failed. Three tries that do not connect are then repeated at once.

In the model, with the first two causes mended, the first page took 2.5 to 3.8 s at the median and 9.6 s at worst. With the third it took 1.2 to 2.6 s and 6.1 s. A new user needs about 2 s.

**What lost,** on paper. Starting the pauses anew when an outage ends: with no station and some blocked decoys, each long pause looks like an outage, and the search would never slow down.
Starting each decoy's round of addresses anew when a program connects: a busy program would keep a blocked decoy from ever being replaced.

**Cost.** In an outage, up to three more connection attempts for each connection of a program. After the station itself has refused all flows for a minute, the first page still waits for a few pauses, 7 s at the median: those tries are whole visits.

**Test.** `WorkingSet.AfterAnOutageTheDecoyThatServedIsTriedThoughOthersAreBetterOpeners`.
