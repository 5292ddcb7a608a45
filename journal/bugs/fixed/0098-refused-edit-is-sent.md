# Bug 98: an edit that `apply` had refused was signed by the next command

**Found** by an independent tester (a model) that tried the operator's tools by the guides.

**Showed** with a persona changed by hand. `apply` refused it; `resume` signed it, and clients sent Chromium's hello in front of curl's frames.

**Cause.** To save parsing thousands of profiles, a command took the fleet file on disk as already checked.

**Fix.** The state keeps a mark for each verdict, made from the profile's content, its host and the persona. Only those are skipped. Comparing with
the last sent fleet file would have missed a profile that changed within its file. Earlier profiles are now checked too.

**Test.** `tests/operator/test_refractctl.py`: `test_an_edit_that_was_refused_is_signed_by_no_later_command`.
