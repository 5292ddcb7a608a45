# Bug 255: `decoy check` advised dropping an address that a survey keeps

**Found** by a model, by reading its own fix of bug 238.

**Showed** as "NAME, without ADDRESS, is fine" for an IPv4 address whose packets lacked DF. If the bit is cleared only on the operator's way, following that takes the site from its IPv4 users.

**Cause.** The fix of bug 238 changed the survey alone.

**Fix.** The address draws its warning, and the verdict no longer leaves it out.

**Test.** `test_an_address_without_df_is_named_and_stays_listed`.
