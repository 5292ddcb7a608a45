# Bug 1022: on a slow link, short sessions never bring a renewed bundle

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** At 128 kbit/s, a user who fetched 1 KB every four minutes never got a bundle of 0.73 MB, and paid megabytes at each use. With a stream kept open it came, for 4.9 MB.

**Cause, by reading.** No visit is started for the control stream from 45 s after the last stream. The tunnel is then dropped with the part that came, and the next can only ask from the start.

**Fix.** The client keeps the part that has come, on disk too, and each tunnel asks for the rest. A digest says which bundle it belongs to. If the whole then fails its checks, all is asked for again.
The same user had the bundle at the third use.

**Cost.** The file is written anew every 5 s while a bundle comes. A relay of 0.5.0 still sends all.

**Tests.** `Refresh.ReachesAUserWithShortSessionsOnASlowLink` and the two after it, and `MessengerTest.ABundleGoesOnFromAMark*`.
