# Bug 238: a survey dropped IPv4 addresses for a DF bit that only its own packets lacked

**Found by** an independent tester (a model) that tested the operator's tools. It came with the DF check of [bug 77](../open/0077-later-fragments.md).

**How it showed.** Packets to the operator's machine, and only those, arrived without DF. The daily survey said `moved` and exited with 0, and an IPv4 user was locked out.

**Cause.** The survey erased each such address and counted the site as working, so the guard against most sites failing did not apply.

**Fix.** The survey warns, and lists the address all the same. That is safe, since a relay reads the bit on each flow and leaves those without it plain. To spare only addresses that were
listed would still lock users out when a site moves. A site that is not listed is refused, as before, if it has no other address. [Bug 241](0241-survey-unlisted-in-an-outage.md) has the same root.

**Cost.** Clients try an address that really lacks DF, and get plain visits there.

**Test.** `test_an_address_without_df_is_named_and_stays_listed` in `tests/lab/survey/`.
