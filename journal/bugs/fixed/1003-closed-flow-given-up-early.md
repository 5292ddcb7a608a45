# Bug 1003: a closed flow was dropped at the web server's idle timeout

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** when the relay's FIN went unanswered and the decoy was a stock Apache. The relay stopped repeating it within 5 s, on 19 of 19 flows.
Linux goes on for over a minute. The lab's profiles keep nginx's timers, so no test saw it.

**Cause.** The voice resets a connection that does not end after its close. The timer for that was whichever had been set last,
and after a visit's own close or the client's alert that was the server's idle timeout.
The intended 120 s were too short as well: a RST then came before Linux would have given up in silence.

**Fix.** One function says how long the voice waits in each state, and is asked whenever the timer runs. After a close that is 240 s, so the socket gives up first.
A first try gave every closed flow that time, but a successor then waited too long for the client's FIN. It counts that minute from the flow's last packet.

**Cost.** A flow whose client has vanished keeps its place for up to 240 s after the close, where it was 5 to 120 s.

**Test.** `relay_test`: the three `ClosedFlow.RepeatsItsFin*`.
