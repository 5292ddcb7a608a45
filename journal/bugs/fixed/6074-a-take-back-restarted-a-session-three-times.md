# Bug 6074: a take-back restarted a session three times (fixed)

**Found by** a tester (a model), on the hook as [rewritten](../../decisions/hook-without-configure.md). No release had it.

**How it showed.** Without route refresh, ordinary traffic stopped for 23 s when the last open link died.

**Cause.** The hook asked for routes by restarting the session. They came after more than a second, so it took the neighbour for one that was starting, waited 10 s and asked again.

**Fix.** Routes that follow the hook's own restart are expected. It restarts only the sessions of the family that it asks about.

**Cost.** Two restarts remain, one to ask and one to open. Opening unasked would save one, and bring 6070 back. BIRD's `import table` avoids both.

**Test.** `test_a_take_back_restarts_a_session_without_route_refresh_only_twice`.
