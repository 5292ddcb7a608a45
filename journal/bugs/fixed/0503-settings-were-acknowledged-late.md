# Bug 503: a client acknowledged a relay's SETTINGS late (fixed)

**Found** by a model, in the classifier's strongest features.

**Showed** in 7% of refracted flows to `feed`, which acknowledged `SETTINGS` behind two bare ACKs. Under 2% of ordinary ones did.

**Cause.** A relay may send `SETTINGS` in a record of their own, where the client's script has more in it. The client waited for the rest. Against the real decoy it already went on at once.

**Fix.** One rule serves both: the script's record with `SETTINGS` counts as arrived when they have. Its other bytes stay owed, so later steps keep their causes.

**Test.** `Visitor.AcknowledgesSettingsThatARelaySendsInARecordOfTheirOwn`.
