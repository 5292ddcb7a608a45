# Bug 1525: with no decoy for uploads, a megabyte sent costs tens or hundreds (open)

**Found** in the project's own measurements, and once listed as K47.

**Cause.** The payload never changes a visit. So a byte upward costs at least the visit's bytes divided by its room upward, whatever the scheduler does: 19 in the test. Only a decoy that takes uploads lowers that, and the client tells its user the price.

The same entry had two limits of the daily cap. Visits under way may pass it by 2 MB, since leaving them would be a tell. And a kill loses up to 5 s of the count. No fix was tried for either.

**Test.** `Price.OfAnUploadIsLowThoughNoDecoyTakesOne` is the expected failure.
