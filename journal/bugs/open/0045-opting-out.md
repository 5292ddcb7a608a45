# Bug 45: a site could not opt out before it was listed, and the last decoy stays in the bundle

**Found** by a reviewer (a model), by reading.

**Showed** as an error from `decoy opt-out` for an unknown site; and as clients that go on visiting the last decoy after it has opted out.

**Cause.** An opt-out was a setting of a listed decoy. No bundle without a decoy is signed.

**Fix.** An opted-out table needs only its name, and `opt-out` adds one. A 0.3.0 node refuses such a table.

When the last decoy opts out, a bundle with no decoy and with its mark is signed. Relays send it over the flows that are under way. A client that gets it, that way or from its user,
starts no more visits, refuses streams and says `no decoy`. It needs a new bundle from its user even if the site changes its mind. A 0.3.0 client refuses that bundle and keeps its old one.

**Still open:** a client that has no flow at the time. The only way to it leads through a decoy in its bundle. The command exits with 1 and says so. List another decoy first, and give users time to fetch it.

No fix can stop those visits. A client that was off during the opt-out has had no input since, so it must visit. If the station then leaves the flow plain, as the
site has asked, the client sees exactly what it sees on a route with no tap, where it has to keep trying. To take such flows over for a while, and send the bundle by them,
would use the site after it has said no, and 0.3.0 clients would go on browsing through it.

**Tests.** `test_a_site_can_opt_out_before_it_is_listed`, `test_the_last_decoy_to_opt_out_leaves_the_bundle_too`, `OptOutTest.AClientThatHearsOfTheLastDecoysStopsAndSaysWhy`, and the expected failure
`OptOutTest.SoDoesOneThatHadNoFlowAtTheTime`.

**Looked at again after 0.5.0.** The argument holds: a client still has no input but its user and flows to the decoys that it holds. A second way to fetch a bundle would be a connection that only users make.

**Tried since.** A client that stops for good once it finds no station ends the visits. It also fails `ClientTest.WithNoStationItIsAPlainVisitor` and `ClientTest.OnceAFullStationLetsItInItUsesEveryDecoy`: a full station would lock its new users out.
