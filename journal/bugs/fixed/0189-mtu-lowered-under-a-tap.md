# Bug 189: a link port's lowered MTU left gaps in refracted flows

**Found by** an independent tester (a model) that tested the core under load and faults.

**How it showed.** The host's network configuration put both link ports back from 3,400 to 1,500. Refracted flows, and only those, lost a tenth of their segments. Nothing was logged or counted.

**Cause.** The tap read the MTU once, and went on telling relays that there was room for joined packets. The kernel dropped those datagrams.

**Fix.** That of [bug 188](0188-port-made-anew.md): the daemon raises the MTU again, and logs it. Only to tell relays of the lower one would have left full packets under MPLS labels to be dropped, on ordinary flows too.
The length that the data path reports now follows the ports as well, in case a card refuses.

**Cost.** Joined packets are lost until the daemon has acted, and a card may drop its link at the second change as it did at the first. An operator who wants a lower MTU must stop the daemon.

**Test.** `test_settings_that_the_host_undoes_are_put_back` in `tests/lab/test_tap.py`.
