# Bug 107: an export kept the retired key

**Found** by an independent tester (a model) that tried the operator's tools by the guides.

**Showed** as `tag-1.key` in a folder that was exported again after `key retire`.

**Cause.** An export only added files.

**Fix.** It deletes the station keys that the fleet no longer lists, with any drafts that a killed program left of them. The guide says to delete
`out/`.

**Test.** `tests/operator/test_refractctl.py`: `test_an_export_loses_a_retired_key`.
