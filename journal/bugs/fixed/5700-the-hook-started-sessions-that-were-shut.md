# Bug 5700: the hook started BGP sessions that the carrier had shut (fixed)

**Found by** a tester (a model), on the unchanged programs.

**How it showed.** The carrier kept traffic off an untapped link with `birdc disable`. At the hook's next order or start, routes crossed that link again, and decoys were heard.

**Cause.** The hook sent `configure`, and BIRD then enables every protocol that its file does not call disabled (`proto_reconfigure` in nest/proto.c).

**Fix.** The hook never sends `configure`. A link's filters read [a switch](../../decisions/hook-without-configure.md) that it can throw by itself.

**Cost.** An existing set-up needs one `birdc configure` after the upgrade. The file must be included after the carrier's own ROA tables.

**Test.** `test_no_order_and_no_restart_undoes_what_the_carrier_did_by_hand`, and `test_a_set_up_of_the_last_release_needs_only_one_configure`.
