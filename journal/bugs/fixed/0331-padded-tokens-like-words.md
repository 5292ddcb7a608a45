# Bug 331: padded tokens that do not look random were still published

**Found** by an independent tester (a model) that tried to break the fix of bug 279.

**Showed** for tokens of 16 bytes that stood bare in a query: 7 of 200 in base32 and 1 of 200 in base64 were in the profile whole.

**Cause.** What stood before the padding passed for a name, unless it looked random. Base32 has few digits and one case, so it often does not.

**Fix.** A parameter with nothing but `=` signs after its first one has no name, and is masked like any bare value of over 8 characters.

**Cost.** A real name of 8 characters or more with an empty value becomes zeros too, of the same length. Profiles that were learned earlier keep what they have.

**Test.** `PublicProfile.KeepsNoPaddedSecretThatLooksLikeAWord`.
