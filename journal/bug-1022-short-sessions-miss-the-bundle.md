# Bug 1022: on a slow link, short sessions never bring a renewed bundle (open)

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** At 128 kbit/s, a user who fetched 1 KB every four minutes never got a bundle of 0.73 MB, and paid megabytes at each use. With a stream kept open it came, for 4.9 MB.

**Cause, by reading.** No visit is started for the control stream from 45 s after the last stream. The tunnel is then dropped with the part that came, and the next can only ask from the start.

**Lead, untried.** Ask for the rest from an offset, which changes the protocol. That would serve bug 333 too.

**Test.** `Refresh.ReachesAUserWithShortSessionsOnASlowLink` is the expected failure.
