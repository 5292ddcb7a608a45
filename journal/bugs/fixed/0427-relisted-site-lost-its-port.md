# Bug 427: an untried site that was listed again with a wrong port lost the right one

**Found** by an independent tester (a model) that tried to break the fix of [bug 419](0419-a-folder-of-0.3.0-kept-no-old-port.md). It was there before that fix.

**Showed** for a user who was offline while one bundle had the site and the next left it out. A third had a wrong port. Four of four were locked out.

**Cause.** Old addresses were kept for a site that had worked or was in the last bundle. A withdrawn one need be neither.

**Fix.** They are kept for any site that is itself worth keeping.

**Test.** `Relisting.AnUntriedSiteThatIsListedAgainWithAnotherPortKeepsItsOldOne`.
