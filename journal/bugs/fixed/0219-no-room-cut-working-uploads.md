# Bug 219: `no room` reset an upload that was going well

**Found** by an independent tester (a model) that tried to break the fix of bug 7.

**Showed** for a user who reaches only an upload site and uploads at 400 KB/s: the stream was reset after 20 s, and later ones were refused.

**Cause.** There were two. The client's own fetch of profiles counted as a backlog downward. And the state failed every stream, whether or not it needed the room that was lacking.

**Fix.** Only programs' bytes make a backlog. The state resets a stream only if it has a backlog in the hopeless direction itself, and has not carried 200 KB in 45 s. The rest are served, and while one gets on, new ones are let in.
Mending the first cause alone would have left an upload to be cut by any page beside it.

**Cost.** A stream that is kept costs what it did before bug 7's fix, an idle one included. A user of upload sites alone who never asks for a page fetches profiles at that site's price.
After a page has brought the state on, and nothing has got on for 45 s, a new upload is still refused: the client cannot know what a new stream is for.

**Tests.** `OnlyUploadsAreAsked.*`, one for each cause.
