# Bug 183: a stream failed with no fault

**Open, and not traced.** Found by a run of `.ci/run`.

**Showed** once in three runs of the whole suite, in `tests/lab/test_crowd.py`, beside three other labs: one page of about twenty ended with `stream failed`. That is an error at the
program, not a wrong byte or a false clean end. Of 202 handoffs the decoy won 4, and the relay refused none. The lab's logs were not kept.

**Leads.** The crowd does not say which error it was; that is the first thing to add. The ends of streams, the wait for a relay's confirmation and the moving of unconfirmed
streams had all just changed, so this may be a regression. The rig also pins its relay to one core, which other labs may be using. Running it six times side by side showed
nothing useful: all six relays then share that core, and are overloaded.

**Test.** `test_no_page_of_a_crowd_fails`, which is the old assertion, expected to fail now and then. The test before it still fails on any other kind of failure, and on a second one.
