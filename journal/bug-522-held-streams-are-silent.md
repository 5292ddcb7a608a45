# Bug 522: of many held streams, each is silent for minutes (open)

**Found** by an independent tester (a model), in the fix of [bug 7](bug-007-connected-with-no-page.md).

**How it shows.** Users of `photos` alone had streams with 300 KB waiting in each, for 200 s after the client had said `no room`. One run:

| Held streams | Longest silence | Spent | All of them got |
|---|---|---|---|
| 3 | 35 s | 14 MB, or 260 an hour | 17 bytes a second |
| 30 | 122 s | 8 MB, or 140 an hour | 44 bytes a second |
| 10, reset by a client of 0.4.0 | | nothing | |

No stream was cut. Once the programs had closed, the relay had let all go within 50 s. The promise check calls 60 s with no byte and no error a `silent_cut`.

**Cause.** A visit every 10 s brings a few hundred bytes, and a turn takes at least 128.

**Leads.** Neither has been built. More visits cost what holding is meant to save. Turns of a few bytes would reach a hundred streams or two in a minute, though not 512. But they would
also keep programs from timing out, which is what ends the spending.

**Test.** `ManyStreamsSetAside.NoneIsSilentForAMinute` is expected to fail.
