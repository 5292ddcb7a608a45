# Bug 126: a connected client did not fetch the new bundle

**Found** by an independent tester (a model) that tested the client.

**Showed** for 7 of 40 users with only a download decoy. The client said `connected` and ran with no stream, and `key retire` then locked its user out.

**Cause.** Small control messages wait for room that is there anyway. If the opening visit had none, the request never left.

**Fix.** A new tunnel tries its decoys in turn until the relay has answered, for 45 s at most. A relay says nothing if it has no newer bundle, but it always gives tokens and answers
in order, so tokens are now asked for second, and their arrival is the answer. No message changed. Keeping a listening flow up was the first try; the cheapest listener may have no room upward at all.

**Test.** `Refresh.IsFetchedWithNoStreamThoughTheFirstVisitHasNoRoomToAsk`. With one download decoy the model would not fail, since its opening visits had room.
