# Bug 281: an unlisted site never came back while one of its addresses was silent

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** with IPv6 broken a hop from the operator's machine. A site failed one survey and recovered, and every later survey refused it and exited with 0. Its users stayed locked out.

**Cause.** An unlisted site was judged like a new one, which must pass at every address. But users keep an unlisted site.

**Fix.** A site that was ever listed, be it unlisted or removed since, is judged like a listed one: one address that passes is enough.

**Cost.** An unlisted site that is silent at every address now makes surveys exit with 1, as a listed one does, until `decoy remove`.

**Test.** `test_a_site_that_users_hold_is_listed_again_in_such_an_outage`.
