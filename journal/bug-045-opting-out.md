# Bug 45: a site could not opt out before it was listed, and the last decoy stays in the bundle

**Found** by a reviewer (a model), by reading.

**Showed** as an error from `decoy opt-out` for an unknown site; and as clients that go on visiting the last decoy after it has opted out.

**Cause.** An opt-out was a setting of a listed decoy. No bundle without a decoy is signed.

**Fix.** An opted-out table needs only its name, and `opt-out` adds one. A 0.3.0 node refuses such a table.

**Still open:** the last decoy. The only way to a client leads through a decoy in its bundle, so telling it to leave that site means using the site
after it has said no, and a client with no decoy could never be told anything again. List another decoy first, and give users time to fetch it. The command now exits with 1 and says so.

No fix can stop those visits. A client that was off during the opt-out has had no input since, so it must visit. If the station then leaves the flow plain, as the
site has asked, the client sees exactly what it sees on a route with no tap, where it has to keep trying. Signing a bundle with no decoy would pass the test and tell no client:
none could fetch it, and clients refuse such a bundle. A client that did store one could not come back if the site changed its mind.

**Test.** `tests/operator/test_refractctl.py`: `test_a_site_can_opt_out_before_it_is_listed`, and the expected failure
`test_the_last_decoy_to_opt_out_leaves_the_bundle_too`.
