# Bug 200: a relay behind an MTU of 1500 drew the new users and failed them

**Found** by an independent tester (a model) that tested the core.

**Showed** when the switch's port of one of two relays had an MTU of 1500. One of eight new users got a page. With that relay cut off altogether, all did.

**Cause.** Pings are short and passed, and a relay that serves nobody is the idlest. It tried longer datagrams only at gates where it had flows.

**Fix.** A shard sends each tap that it hears a Measure of the longest size that a handoff may need. After five in a row are lost, 100 ms apart, it tells that tap's route group that it is full, as it does when the tap is silent.
Taps only compare that sign, so a station whose every path is a little short goes on as before. Taps of 0.3.0 answer the Measure and read the sign as load.

To count refusals such as `watch_late` lost for the reason given under [bug 135](0135-outdated-relay.md), and it would learn only from users whom it has failed.

**Cost.** At most four datagrams of 2 KB a second from each shard, and one for each tap at its start. With many taps the fault and its repair take longer to notice: a quarter of a second for each tap.
The way back is bug 266. The relay keeps the users that it has.

**Test.** `SilentGroup.SoItDoesWhereOnlyShortDatagramsPassThoughItHasNoFlow`.
