# Bug 177: a tap that moved to another machine got no watches

**Found** by an independent tester (a model) that tried to break the fix of bug 159, which caused it.

**Showed** with no fault. A tap was given a new address and started on a new machine, while the old one still had power. All nodes said `ready`, and the decoy was heard on 176 of 481 flows.

**Cause.** Relays kept to a tap's old address for as long as it answered, and the old machine's data path answers watches with no daemon.

**Fix.** That half of the earlier fix is undone: relays go to a new address at once. They still keep to an old port, which is the same machine's.

**Cost.** The tap's route group stays plain from the change until it runs at its new address.

A relay that missed the change still asked the old machine. So a tap's address is now part of the roster, and the other taps refuse that relay.

**Test.** `Ports.LeaveATapsOldAddressAtOnce`, `Readiness.ARelayThatHasMissedATapsNewAddressIsRefused`.
