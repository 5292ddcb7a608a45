# Bug 980: after a change of persona, users sent Chromium's hello and curl's requests

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** when the persona and the profiles were changed by hand, as the guide says, for a site with a batch. A new user sent that mix in 145 of 151 requests.

**Cause.** Relays deal a batch that is no older than the site's `learned`, and only `decoy add`, `import` and a survey set that. No batch was tried against the persona again.

**Fix.** Every change compares each site's profile with the one in force. If it differs, however that came about, the change sets `learned` and closes the site's batches.
It also closes any batch whose HTTP/2 settings are not the persona's, which mends a folder in which the bug has struck. A site of HTTP/1.1 shows no persona, so it must be listed anew there.

Setting `learned` alone lost: an editor that is still open puts the old value back, and a batch of the same second passes. Pools are now written before the state, since after a kill only the old state tells that the profile is new.

**Cost.** Each batch is parsed once more for a new persona, and has a mark of 8 bytes in the state.

**Test.** `tests/operator/test_pools.py`: `test_no_batch_outlives_its_sites_profile`, `test_a_batch_of_another_persona_is_closed`.
