# Bug 1865: the check now and then refuses a server with BBR (open, untraced)

**Found** by a developer (a model), on Linux 7.3, with several labs on two cores of an overloaded machine.

**Shows** as "at 163% of its pace, with 1 made at once", in `test_a_site_that_turns_to_bbr_is_learned_again` and its neighbours. It showed in three labs of ten, one of them with the programs of 0c79bfe6.
In that one all of seven checks failed, and in another one of four. The figure was the same in each failure that was read, so it is no jitter. A survey would unlist such a site.

**Tried.** Sixteen checks in four further labs passed, with and without the server's `tcp_metrics`. The machine was less busy by then.

Over 1,100 more checks all passed, in up to nine labs on two cores, with busy loops, builds and the operator's tests beside them. So load alone does not bring it about.
In captures, 147 timed flights all had 20 segments at 99 or 100%. Nor did small buffers, `tcp_notsent_lowat`, `tcp_limit_output_bytes`, `tcp_mtu_probing` or `tcp_tso_rtt_log` at the server change the verdict. Forced SYN cookies give another refusal.

**Leads.** A refusal takes three like tries with different round trips, so the error is a ratio, and no fixed delay. It came in spells, and ended within the same lab.
163% is also 18/11. That fits a flight of 20 whose first nine or last eight segments come together. Neither has been seen.

**Next.** Read `ss -ti` at the server during a check that fails, and compare its `pacing_rate` with the gaps in a capture.

**Test.** None, since nothing is known to bring it about.
