# Bug 241: an IPv6 outage one hop from the survey unlisted a healthy site

**Found by** an independent tester (a model) that tested the operator's tools.

**How it showed.** The operator's machine kept its IPv6 route, and its router answered "no route". A site with both families was unlisted, on IPv4 too, and the survey exited with 0.

**Cause.** One failing address failed the whole site, and the fix of bug 197 excused only a route that was missing on the machine itself.

**Fix.** The survey's way is not the users' way. A listed site stays while any address passes. One that fails is named, and is kept if it was listed; if none of a family passes, that family's listed
addresses stay. If no address answers at all, the site is left as it was and the survey exits with 1. To excuse only ENETUNREACH would have missed an outage that drops packets, or a firewall that resets.
A site that is not listed must still pass at every address.

For resets and stalls at every address, see [bug 254](0254-fault-on-the-way-unlists-a-site.md).

**Cost.** A site that has gone silent for good stays listed until the operator removes it, and each survey exits with 1 meanwhile. A bad address of a good site stays too, with a warning. Clients lose tries on both.

**Tests.** In `tests/lab/survey/`, `test_an_outage_of_one_family_on_our_way_takes_no_address_away` and `test_a_site_stays_listed_when_nothing_comes_back_from_it`.
