# Bug 952: one ARP request showed the client

**Found** by two testers (models). The machine answered a question for 240.0.0.1, and ignored one from it.

**Cause.** To Linux, an address of one interface is local on all. The device's /30 made three more addresses special.

**Fix.** The address is a /32. A rule before the kernel's first makes it local only for the device and for this machine's programs, so to a link it is a stranger's.
`accept_local` would have changed the machine's settings, and by reading does not help under strict reverse-path filtering.

**What failed.** The rule alone. Linux answers a question from 0.0.0.0 without asking the rules, as the new test showed. An `arp` table drops that.

**Cost.** The kernel's rule 0 is deleted and made anew, with a copy in place meanwhile. A socket that is bound to the real address cannot reach the device's.

**Test.** `test_a_neighbour_gets_the_same_answers_before_during_and_after`, under all three kinds of reverse-path filtering.
