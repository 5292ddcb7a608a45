# Bug 7: the client said `connected` when no decoy could carry a page

**Found** by the project's own promise check, and seen again by an independent tester (a model).

**Showed** where the only decoys that work have short answers, as `photos` does. In the model three pages cost 991 MB, and two were not whole after five minutes.

**Cause.** Any record from a relay made the state `connected`. Room itself cannot be made, since the payload never changes a visit.

**Fix.** `client::Shortage` watches for a backlog that stands while only decoys with little room are heard. After 8 s the state is `little room`, and nothing is refused.
It becomes `no room` only if the bytes are both slow and dear. Then streams fail at once, and only the decoys that would help are tried, while programs ask.
In the lab a user of `photos` alone had the first state after 8 s and the second after 20 s and 25 MB, and spent nothing after that.

| Option that lost | Why |
|---|---|
| Judge by kinds of decoy, as the checks did | A user of `feed` alone gets 2 MB in two minutes for 4 MB of cover. That is slow, and no reason to refuse. |
| Give up after 8 s | Streams must outlive a fault of the one good decoy. So a client that has had room waits 45 s. |
| Fail only the largest streams | A browser's handshakes alone would go on costing megabytes each. |

The first build never came back: its one trial dialled the decoy's IPv6 address, which the user could not reach. Such a trial is now repeated at once.

**Cost.** In `no room` new streams are refused, those for small talk too (bug 219 says which go on). In either state a plain visit goes to another decoy every 2 to 30 s while programs wait.

**Tests.** `OnlyUploadsWork.*`, `ScarceRoom.ATrickleIsCalledLittleRoomAndStillCarriesAPage` and `AnOutageIsNoShortage`. The promise check and `bench pages` now demand a page or a true state of
every user (`tests/lab/test_states.py`).

**Accepted streams are held.** At first `no room` also reset the streams that were stuck, though their relay lived, and the promise check counted those as `lost`. The reset was only a way to stop paying for them.
Now `Tunnel::set_aside` hides their backlog from all that buys room. They stay open, take what the visits that keep the tunnel bring, and count as demand, so trials go on.
While all of a tunnel's streams are held it is visited every 10 s, the longest that a client may be deaf. With visits of 150 KB that is 54 MB an hour (computed), where a reset cost nothing and an idle stream costs up to 290.
At first held streams kept their turns at the relay. In the lab a stream of 14 KB beside three of them then took 84 s, and its user spent about 50 MB meanwhile, since three quarters of the room that it bought went to them.
So the client tells the relay which it has set aside, and those get a turn only every 20 s while another waits. A relay of 0.4.0 ignores that.
In one more run that stream took 62 s, and another user's 72 in place of 93. The rest of the room probably goes to profiles. Held streams were silent for up to 45 s, where it had been 18, so many of them can pass a minute.
The tests' user, who used to be told by the reset, now cancels a page once the client says `no room`.

**Tests of that.** `ScarceRoom.AStreamThatWasAcceptedIsNotCut`, `AnUploadIsHeld*`, `TunnelTest.StreamsThatAreSetAside*` and `OnlyUploadsWork.AHeldStream*`.
