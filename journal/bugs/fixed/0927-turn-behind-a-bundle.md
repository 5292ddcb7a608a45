# Bug 927: a new bundle under rationing stopped a user's pages

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** A page of 300 KB took 125 to 159 s after a bundle of 667 KB was signed, and 90 s even once the overload was over.

**Cause.** The bundle and the news of a seat share one ordered stream. A client on a small seat read the bundle at 4 to 7 KB a second, and never heard of the turn that could have carried it. Only profiles were held back.

**Fix.** Any message of 16 KB or more goes only behind the news of a large seat or a turn. A user who only chats is put in line for the bundle at the client's hourly request. The same page then took 5.9 s, against 4.7 s before the bundle, in one run.

A seat frame outside that stream would end the second cost, but clients of 0.5.0 take an unknown frame for an error.

**Cost.** Under rationing such a user gets a new bundle up to an hour later. A client whose turn ends in mid-bundle hears so only behind it, and has some flows refused meanwhile.

**Test.** `MessengerTest.*`.
