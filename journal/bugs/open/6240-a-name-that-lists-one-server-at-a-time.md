# Bug 6240: a made-up address leads to several servers if its name lists others each time (partly fixed)

**Found by** a developer (a model), while fixing bug 6035.

**How it showed.** A name server gives one server of a pool at each lookup. Two sockets to one made-up address, opened over 5 s apart, then reached two servers. So they could if the first had closed.

**Cause.** A new socket joined a server only while the name still listed it. A relay could not tell the device's kept answer from a proxy user's name, which must follow DNS when it moves.

**Fix.** The device marks its spellings by the case of their last two letters. Such a spelling's sockets join its server whether or not that is listed, and a server counts for five minutes after a dial. So that programs still follow a name that has moved, one that has had a stream gets a new address at a lookup a minute later. The client's forecasts go by the name in small letters, so that a new spelling is no new site.

**Cost.** Made-up addresses are used up faster: at most 1,440 a day for a name that is dialled all day, of 33 million. A shard holds up to 16,384 servers' addresses for five minutes, or until its next dial, under hashes of tunnel and name.

**Left.** Another tunnel, a gap of over five minutes, names of under nine letters, and names that have used their spellings up ([6500](../fixed/6500-a-kept-spelling-came-round-again.md)). Only the client outlasts a tunnel, so it would have to hold the server's address. The [decision](../../decisions/tunnel-of-061.md) says why it does not.

**Tests.** `OneServerTest.AKeptSpelling*`, `OneServerTest.AProxyUsersNameFollowsDns`, `Spelling.*`, `DeviceTest.SoIsOneThatHasHadAStreamOnceAMinute`. `OneServerTest.AndItsTunnel` is expected to fail.
