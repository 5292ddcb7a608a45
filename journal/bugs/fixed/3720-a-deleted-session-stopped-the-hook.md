# Bug 3720: a session that BIRD lacks kept the hook from taking any link back

**Found** by reading the hook against BIRD's `nest/proto.c`, and then shown with BIRD 2.0.12.

**Cause.** The hook took it that `show protocols all "NAME"` is no error for an unknown name. BIRD answers `8003 No protocols match`. So once the carrier had renamed or deleted one listed session, every round of the hook's guard ended there. A closed link then stayed closed when all others had failed, and stayed `closed` when its filters had been replaced. Orders to close other links could be refused too.

**Fix.** That reply is now the fault of the one link, whose status names the missing session.

**Test.** `test_a_session_that_bird_lacks_does_not_keep_the_hook_from_taking_a_link_back`.
