# Bug 321: an error page for the crawler unlisted a site that served its users

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** with a 503 at one of a site's two addresses, and with a 429 for the operator's address alone. The survey unlisted the site and exited with 0, and its user got no page.

**Cause.** After bugs 147, 238, 241 and [254](0254-fault-on-the-way-unlists-a-site.md), any answer in TLS or HTTP still unlisted. But what a site answers one machine says little of what it answers users.

**Fix.** The rule now goes by the harm, not by the kind of failure. A site that is kept in error costs some plain visits, and one that is dropped in error locks users out. So a survey unlists only if the site's
`robots.txt` closes the front page, or if users would stand out there: by its TCP, or for want of cookies. Any other failure leaves all as it was, and the survey exits with 1.
The second kind of error, and the sorting of failed handshakes into cut and answered ones, are gone. To excuse 403, 429 and 503 would have been one more patch.

**Cost.** This narrows "unlists a site that fails". One that has lost TLS 1.3 or its certificate, or has moved too near, stays listed until `decoy remove`, and each survey exits with 1 meanwhile.
A site whose crawled address alone is sick is not learned again until that heals.

**Left.** A busy machine can draw the learner's warning, and a site may set no cookies for the crawler alone. Both still unlist, since the survey cannot tell them from a site that exposes its users.

**Test.** `test_a_sites_refusal_of_the_crawler_does_not_unlist_it`.
