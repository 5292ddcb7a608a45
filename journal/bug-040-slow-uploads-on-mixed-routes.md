# Bug 40: uploads time out on mixed routes (open)

**Found** when three versions were timed against each other ([first version](first-version.md)).

**Showed** in each of them: 2 or 3 of 12 users could not upload 3 MB in 20 s. Two pages failed too on one seed, and those are still not traced.

**Cause.** Traced by running the uploads again on the three seeds, and listing each user's routes. The 8 users of 36 who failed were exactly those whose way back from `photos` crosses no gate. An upload needs room in visits that upload, and the other decoys' visits have only short requests.

**Not fixed.** More room would mean requests that no visitor of those sites makes, or many more visits. An operator helps by listing several sites that take uploads, on different routes.

**Test.** `Client.UploadsInTimeThoughItsOnlyUploadSiteLiesOffTheStation`, expected to fail. The same user is in time if that site is tapped.
