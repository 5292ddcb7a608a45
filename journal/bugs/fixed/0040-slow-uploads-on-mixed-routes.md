# Bug 40: uploads timed out on mixed routes

**Found** when three versions were timed against each other ([first version](../../runs/first-version.md)).

**Showed** in each of them: 2 or 3 of 12 users could not upload 3 MB in 20 s. Two pages failed too on one seed, and those were never traced.

**Cause.** The 8 users of 36 who failed were exactly those whose way back from `photos` crosses no gate. That was first taken for a want of room, which nothing could mend. But with a thrift of 0.01 the model's user of `app`
took 7 s for 92, and hardly more visits. The scheduler assumed that a byte left for later would cost two on the wire. By `app` it costs six, so each visit looked dearer than waiting, and only the floor of 16 KB/s bought any.

**Fix.** For a backlog of over 30 KB upward, a later byte costs what the cheapest decoy that is counted on really asks.

| Model, one user each at 80 and 160 ms | Before | After |
|---|---|---|
| 3 MB, without `photos` | 92 and 101 s; 19 MB on the wire | 8.5 and 10.3 s; 20 MB |
| 300 KB, by `app` and `news` | 6.8 and 9.2 s; 3 MB | 2.9 and 3.5 s; 4 MB |
| 100 KB, with neither `app` nor `photos` | 21 and 24 s; 81 MB | The same |
| 3 MB, with all five | 4.5 and 5.8 s | The same |

**Cost.** The same visits come closer together. With only download sites the link itself is the limit, and the client says `little room` if streams must wait ([bug 19](0019-download-decoys-starve-streams.md)).

**Test.** `Client.UploadsInTimeThoughItsOnlyUploadSiteLiesOffTheStation`.
