# Bug 333: in `no room` a user who asks seldom gets a newer bundle late

**Found** by an independent tester (a model) that tried to break the fix of bug 271.

**Showed** for users who reach only a site for uploads, when a new bundle lists one that would serve. Those who asked every 4 s had it after ten minutes. Of five who asked every 35 or 60 s,
two had it 2 to 3 minutes later, and three had none when the runs ended, 3 and 5 minutes later. The delay grows with the bundle, which is why the test of bug 271 missed it.

**Cause.** Room for the bundle was bought only for 10 s after each try. The model showed a worse case too: in a pause of over two minutes the tunnel lapses, so each try began the bundle anew, and none finished it.

**The attempt, since undone.** A new tunnel's bundle was fetched whether or not a program still asked, until the tunnel had brought 256 KB. Seconds to the first page in the model, and visits to the site for uploads, before and after:

| Bundle | Pauses of 4 s | 35 s | 60 s | 200 s |
|---|---|---|---|---|
| 52 KB, seconds | 631, 631 | 699, 659 | 733, 668 | over 1,500, 427 |
| 116 KB, seconds | 659, 659 | 739, 699 | 799, 668 | over 1,500, 428 |
| 116 KB, visits | 204, 204 | 280, 276 | 253, 239 | 387, 204 |
| 645 KB, seconds | 851, 851 | 1300, 1139 | 1512, 1384 | over 1,500 in both |
| 645 KB, visits | 706, 706 | 888, 854 | 758, 827 | 393, 1285 |

In the lab all four users had their page, 573 to 693 s after the listing.

**Why it lost.** Behind a censor that resets flows, it made idle clients visit without end ([bug 379](0379-visits-without-end-for-a-bundle.md)). A late bundle is the lesser harm.
A bound of 45 s in place of the one in bytes was not tried. At the rate measured it would still allow 260 visits after each try.

**Fix.** A fetch goes on where the last one stopped ([bug 1022](1022-short-sessions-miss-the-bundle.md)). That alone brought 645 KB to a user with pauses of 200 s after 54 minutes, for 724 visits.
Since no byte is wasted now, room is bought for 40 s after each try. The same user is then served within 25 minutes; 30 s were too few for that.

**Cost.** While a bundle is on its way, one try can cost four times as many visits. Where flows bring nothing, as in bug 379, those are in vain.

**Tests.** `ScarceRoom.ALargeBundleIsNotLateForAUserWhoAsksSeldom` and `.AHugeBundleStillReachesAUserWhoseTunnelsLapseBetweenTries`.
