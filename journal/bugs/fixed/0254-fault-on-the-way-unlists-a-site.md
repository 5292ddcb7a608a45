# Bug 254: a reset or a false "no such name" on the survey's way unlisted a healthy site

**Found** by a model, by reading its own fix of bug 241.

**Showed** with a firewall beside the operator's machine that reset the SYN, the hello or the crawler's connection, and with a resolver that lacked the name. The site was unlisted, and the survey exited with 0.

**Cause.** Every error unlisted a site, but for those that had been excused one by one.

**Fix.** The rule is turned round. Only an answer in TLS or HTTP unlists, and of the checks only one at every address. Any other error leaves the site as it was, and the survey exits with 1.
Waiting for a second failed survey would only have delayed the loss by a day.

**Left.** A box that answers in TLS in the site's place cannot be told from a site with a bad certificate. If it does so for most sites, none is unlisted.

**Cost.** A site whose name or port is gone stays listed until the operator removes it, and each survey exits with 1 meanwhile.

**Test.** `test_a_fault_that_any_box_on_our_way_could_make_unlists_no_site`.
