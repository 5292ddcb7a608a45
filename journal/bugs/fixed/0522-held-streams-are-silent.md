# Bug 522: of many held streams, each was silent for minutes

**Found** by an independent tester (a model), in the fix of [bug 7](0007-connected-with-no-page.md).

**How it showed.** Users of `photos` alone had streams with 300 KB waiting in each, for 200 s after the client had said `no room`. One run:

| Held streams | Longest silence | Spent | All of them got |
|---|---|---|---|
| 3 | 35 s | 14 MB, or 260 an hour | 17 bytes a second |
| 30 | 122 s | 8 MB, or 140 an hour | 44 bytes a second |
| 10, reset by a client of 0.4.0 | | nothing | |

No stream was cut. Once the programs had closed, the relay had let all go within 50 s. The promise check calls 60 s with no byte and no error a `silent_cut`.

**Cause.** A visit every 10 s brings a few hundred bytes, and a turn takes at least 128.

**Fix.** A stream that has sent nothing for 20 s gets one byte out of turn, the longest silent first, and keeps its place in its queue. That replaces the rule by which held streams
joined the others every 20 s, and it holds for every stream at both ends. Such a frame takes 7 bytes, so an answer of 265 reaches 35 streams. With over 64 held streams the client therefore visits more often, in proportion.

| Held streams | Longest silence: shorter turns | One byte out of turn | Visits in 3 minutes |
|---|---|---|---|
| 30 | 46 s | 32 s | 16 |
| 60 | 68 s | 33 s | 16 |
| 200 | 132 s | 26 s | 42 |
| 512 | 185 s | 25 s | 81 |

**Shorter turns lost.** That build cut a turn to the stream's share of 15 s, at the rate that it had seen, and made no more visits. It passed the tunnel's own test, and failed with the real client:
the rate lagged when visits became rare, and each ticket, as a newcomer, took a whole record.

**Price.** A program that gets a byte now and then may never time out, so the visits go on until its user closes it or a decoy has room.

**Tests.** `ManyStreamsSetAside.NoneIsSilentForAMinute`, and `*ManyHeldStreams*` with the real client.
