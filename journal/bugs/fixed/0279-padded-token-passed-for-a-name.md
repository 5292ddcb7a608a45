# Bug 279: a token in a query passed for a name, and was published

**Found by** an independent tester (a model) that tried to break the fix of [bug 44](../open/0044-local-exposures.md).

**How it showed.** One captured visit asked for `/index.html?TOKEN=`, where the `=` was base64's padding. The profile, which every user gets, held the token. Without the padding it was masked.

**Cause.** The learner kept all before a parameter's first `=` as its name.

**Fix.** A name that looks random is masked with its value. One of under 16 characters is still kept, as in bug 44.

**Test.** `PublicProfile.KeepsNoSecretThatEndsInPaddingAsANameDoes`.
