# Bug 931: a relay with a dead uplink kept and granted UDP associations

**Found** by two independent testers (models), on the real programs.

**Showed** as ten granted associations in a minute, none of which carried a datagram, beside a sound relay. `/health` said `ready`. A socket that was in use got no error either.

**Cause.** An association has no dial, so it neither raised the test of the uplink nor heard of it.

**Fix.** One is granted only if something outside has been heard in the last 10 s. If not, the shard tries the decoys first, and their silence sends the association to another relay. Open ones end [as streams do](0930-open-streams-hung-on-a-dead-uplink.md).

**Cost.** On a quiet relay an association takes a round trip to a decoy longer, and an idle one makes its shard try the decoys every 20 s.
A relay that the decoys have banned, and that hears nothing else, now refuses and ends associations too ([bug 530](0530-a-ban-closed-sound-relays.md)).
One that is granted in an outage's first 10 s gets its error within 50 s. One whose peer is still heard stays, even if what it sends is lost.

**Tests.** `UplinkTest.ANewAssociationGoesElsewhere*` and `.AnOpenAssociationEndsWithTheWayOut`.
