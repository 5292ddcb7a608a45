# Bug 391: a client that starts with a newer bundle loses a site that it leaves out

**Found** by the model that fixed bug 355, by reading. Another model showed it in the lab.

**Showed** for a user who reached only `app`, which was unlisted and then listed again. One run of each, with 20 s for the page:

| The bundle without `app` came | After the next start |
|---|---|
| By the tunnel, and the client got SIGTERM just after | A page |
| By the tunnel, and the client got SIGKILL just after | No page |
| By hand, while the client was stopped | No page |

Only `app` leads that user to a later bundle, so they need one by hand.

**Cause.** A site is withdrawn, as in [bug 300](0300-a-feed-ends-a-withdrawn-decoy.md), only when a running client goes from one bundle to the next. `decoys` holds no address or starter of a site that the bundle has,
so a run that begins with the newer bundle cannot restore it. A refreshed bundle was saved at once, and `decoys` up to 5 s later. A third model lost a withdrawn address in the same way.

**Fix, for the kill.** `decoys` is saved before a refreshed bundle, on the same thread. A kill between the two leaves the older bundle, which has the site.

**Fix, for a bundle by hand.** The folder still has the bundle of the last run, in `given.bundle` and `refreshed.bundle`. The client restores `decoys` under that one and then adopts the new one, as a running client would.
So sites, addresses, ports and opt-outs have one rule. `decoys` is saved before `given.bundle` is replaced.

**What lost.** To store the listing and starter of every site of the bundle that has worked. That does nothing for a folder of 0.3.0 or for a site that is not yet tried, and it would carry one publisher's sites over to the next.

**Cost and limit.** One more small write for each new bundle. A client whose disk refuses that write does not start with a bundle given by hand, as when it refuses `given.bundle`.
The sites that such a bundle leaves out get plain visits until the listed ones can load a page. That includes one whose opt-out the bundle has no mark for, as no bundle of a 0.3.0 station has. It was already so for a bundle from the tunnel. See [bug 420](../open/0420-an-opt-out-that-0.3.0-signed-has-no-mark.md).
An address or port was kept only if its site was noted as having worked, which led to [bug 419](0419-a-folder-of-0.3.0-kept-no-old-port.md).
For a disk that refuses only `decoys`, see [bug 408](0408-a-bundle-is-saved-without-its-notes.md).

**Tests.** `test_a_kill_just_after_a_bundle_loses_no_withdrawn_site`, `test_nor_does_a_bundle_that_is_given_by_hand`, `Relisting.ASiteThatHasWorkedIsKeptThough*` and the three after it, and `StateFolderTest.ANewerBundleReplaces*`.
The first of the `Relisting` tests now hands the former bundle to the restart, as the program does.
