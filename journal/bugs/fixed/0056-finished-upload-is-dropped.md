# Bug 56: a finished upload lost its end, with no fault

**Found** by three independent testers (models), of the client, of the system under stress, and of the record of streams.

**Showed** when the destination half-closed first and read slowly. The program saw success, and megabytes never arrived.

**Cause.** Nobody owned a stream from its last write until its bytes were delivered. The client dropped a tunnel that had no open stream and had sent nothing
for 45 s, though it only lacked credit. The relay dropped one without flows after 150 s, though it was still writing to the destination.
Bugs 12, 55, 57, 62, 63, 70, 71 and 96 have the same root.

**Fix.** One rule for both ends, `tunnel::StreamEnd`; docs/reference/tunnel.md states it. A tunnel keeps a stream until its bytes have arrived and both ends know how it ended.
The client gives up such a tunnel only if the relay is silent, or if what could be sent finds no room. The relay keeps one while a stream delivers.

The ends need to tell each other more than before. Version 0.3.0 breaks a tunnel on an unknown frame, and a relay reads only 50 control messages a second. But it ignores the
offset of the confirm frame, so that now holds the notices. None goes with a refusal, which 0.3.0 would take for a success.

| Considered | Why not |
|---|---|
| A time limit on a stalled reader before a clean end | It loses bytes that TCP would deliver. |
| Waiting for the FIN's acknowledgement too | A destination that closed a minute ago answers it with a reset, though nothing is lost. |

**Cost.** Two or three frames of 3 bytes for each stream. In the model of pages the median load stayed at 2.86 s, and the wire at 2.19 bytes a useful byte.
A relay keeps a finished upload for as long as its destination's TCP answers and takes nothing.

**Tests.** `ClientTest.KeepsATunnelWhoseRelayHasNoRoomYetForAClosedStream`, `SessionTest.AFinishedUploadOutlastsItsClientAndAnyStall`, and
`test_random_streams_end_as_they_do_directly` in `tests/lab/test_stream_ends.py`.
