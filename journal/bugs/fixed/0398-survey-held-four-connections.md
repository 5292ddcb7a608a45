# Bug 398: a survey failed at a site that allows three connections

**Found** by an independent tester (a model) that tested the latest fixes. No release had it.

**Showed** at a site whose firewall allows three connections from an address. When it moved and had to be learned again, each survey exited with 1 ("Connection refused"), and the dead addresses stayed listed.

**Cause.** The probe for a keep-alive ([bug 352](0352-no-keep-alive.md)) added a connection to those that wait for a timeout and send odd records. The fourth was the crawler's, idle since the crawl.

**Fix.** The crawler is closed before the visits. So a survey holds no more connections than it did before that probe, which is unchanged.

**What lost,** on paper. To ignore that probe's failure, or to start it later, would silently miss keep-alives.

**Cost.** None. A probe still needs three connections, or four if its visit sends a body.

**Test.** `test_a_site_that_allows_three_connections_is_listed`.
