# Bug 1865: the check now and then refuses a server with BBR (open, untraced)

**Found** by a developer (a model), on Linux 7.3, with several labs on two cores of an overloaded machine.

**Shows** as "at 163% of its pace, with 1 made at once", in `test_a_site_that_turns_to_bbr_is_learned_again` and its neighbours. It showed in three labs of ten, one of them with the programs of 0c79bfe6.
In that one all of seven checks failed, and in another one of four. The figure was the same in each failure that was read, so it is no jitter. A survey would unlist such a site.

**Tried.** Sixteen checks in four further labs passed, with and without the server's `tcp_metrics`. The machine was less busy by then.

**Next.** Read `ss -ti` at the server during a check that fails, and compare its `pacing_rate` with the gaps in a capture.

**Test.** None, since nothing is known to bring it about.
