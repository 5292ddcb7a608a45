# Bug 1363: a stream gets the connection that its destination does not serve (fixed but for ports 80 and 443)

**Found by** a developer (a model), as what the fix of [bug 170](../fixed/0170-pause-dials-twice.md) leaves. It was once listed as K33.

**How it showed.** A relay pauses just after it has dialled, and the client dials through another too. The destination serves only its first connection and leaves its listener open. The program gets the second, and no answer, and a short upload vanishes in that socket. Plain TCP dials once.

**Cause.** The client dialled again on a doubt. For its first seconds a pause looks like a crash, after which a new stream should work within 2 s.

**Fix.** A stream leaves a silent relay only on proof: the relay is gone, or it cannot have read the request. The tunnel knows which flows have carried a request, and strikes out each that the decoy or another relay has answered. In doubt it stops repeating the request, or some probe would always be under way with a copy.
The stream that is left behind is reset, and its request is sent only once that reset is acknowledged, so a relay that wakes does not dial. The wire is unchanged.

**Cost.** A stream whose request left on a flow that the relay had already taken waits for proof. After a kill that takes over 3.3 s. After a loss of power or a long cut, the stream fails after 45 s, where it used to work after 3 s. An idle user's stream moves as before.

## What is left, and why

That a relay is gone does not prove that it never dialled: [bug 6503](6503-a-rebooted-relays-dial-is-made-again.md).

Streams to ports 80 and 443 are still dialled again: at once if the request is unacknowledged, and otherwise after 10 s.

No rule serves both cases. In one run the relay reads the request, dials, and stands still before its next record. In the other it loses power just before the request arrives. The client gets the same packets in both, for as long as the pause lasts. To dial again harms the first run if the destination serves one connection, and to wait fails the second.

**Tried.**
- The strict rule for every port, in virtual time. In `AfterALossOfPowerNewStreamsWork*`, 5 of 7 new streams then missed the test's limit. Every page that is asked for as a relay loses power would wait 45 s and fail. That is worse than the bug, since browsers dial a web server up to six times by themselves, so none can serve only its first connection.
- Earlier, a second dial only after 3.3 s of silence. A longer pause still drew one.

On paper, a relay could dial only on a second word from the client. That costs every stream a round trip, and the pause could still fall after that word.

**Tests.** `OnlyDial.*`, `Withheld.*`, and in the lab `test_a_paused_relays_dial_stays_the_only_one`. `SecondDial.AWebServerThatServesOnlyItsFirstConnectionServesTheProgram` is expected to fail.
