# Bug 280: an outage after a survey's checks unlisted a healthy site

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** when the operator's machine lost its way out while a site was crawled, or its limits probed. The survey exited with 0, and a user with no other decoy got no page.

**Cause.** Only the checks and the visits took silence for a fault of the survey's own.

**Fix.** That of [bug 254](0254-fault-on-the-way-unlists-a-site.md), which was made meanwhile: only an answer unlists. With it the tester's script passes for both phases.

**Left.** A learner's warning at a relearning still unlists, though a busy machine can draw one. A site that relays cannot pass for must not stay listed, and the survey cannot tell the two apart.

**Test.** `test_a_fault_that_any_box_on_our_way_could_make_unlists_no_site`, whose third fault meets the crawler. No test cuts the probe off.
