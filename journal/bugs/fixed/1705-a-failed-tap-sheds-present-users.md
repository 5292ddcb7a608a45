# Bug 1705: one failed tap made a full relay drop users who were there

**Found by** a tester (a model), on the running programs.

**How it showed.** A relay had 90% of its memory in use. One of two taps was cut off for 100 s, or the only tap's daemon was dead. A user lost every stream and most of a closed upload, though nobody had asked for room.

**Cause.** Silent users were shed by a level, on a timer. [Bug 1300](1300-pause-sheds-present-users.md) had only listed two kinds of outage as exceptions.

**Fix.** `Sessions::make_room` is the one place that ends anything for the shard's room, and runs only for someone who is being refused: a new user's offer, a new stream, or a flow of a user in line while memory is short.
Taps send no new user to a shard that refuses them, so one that could make room says that it accepts. Its rank still sends users elsewhere first.

The first user back from an outage might take the others' room. So the 30 s of grace stay, but follow from what the shard sees, 15 s with no offer from anyone, and not from a list of causes.

**What lost,** on paper. No grace at all: at a busy relay someone always asks at once. A grace after every lull for all who are silent: a newcomer who tried every 20 s would never get in.

**Cost.** Vanished users' sockets stay until someone needs them, or for 15 minutes. A newcomer to a full shard whose users have all just fallen silent waits 30 s.
If an outage cuts off only some users while others ask for room, those still lose their streams.

**Tests.** `AbsenceTest.TheLongestAbsentGoFirst*`, `.AfterTheShardsOwnOutage*` and `.AUserInLine*`, and `tests/lab/test_room.py` for the new user.
