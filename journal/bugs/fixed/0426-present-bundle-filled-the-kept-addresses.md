# Bug 426: a bundle with many addresses pushed out the one that worked

**Found** by an independent tester (a model) that tried to break the fix of [bug 419](0419-a-folder-of-0.3.0-kept-no-old-port.md), which caused it. No release had it.

**Showed** when one bundle that was given by hand listed a wrong address, and the next four others. Four of four users who reached only that site were locked out.

**Cause.** The client adopted the present bundle, went back to the former one to restore its notes, and then forward again. The step back withdrew the present addresses, which took all four places.

**Fix.** The former bundle is adopted with nothing before it.

**Test.** `Relisting.ABundleByHandWithMoreAddressesPushesOutNoneThatIsKept`.
