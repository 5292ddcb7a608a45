# Bug 6261: a test of the safe browser could hang, and another proved nothing

**Found by** a developer (a model), while repeating new tests and running them without their fixes.

**How it showed.** In one run of eight, Chromium loaded the page and its next request never came. And a test of a restarted browser passed although the launcher did not know that browser.

**Cause.** The tests' link got an IPv6 address a second or two after it was made, and Chromium drops requests at such a change. In the other test the restarted browser held the test's pipes, so the first process was not waited for, and seemed to run on.

**Fix.** The link gets no IPv6 address, and is up before a test begins. The restarted browser writes to a file.

**Cost.** None.

**Tests.** A page that fetched without pause lost requests in 4 of 5 runs before, and in 0 of 5 after. `test_a_browser_that_restarts_itself_keeps_its_profile_and_desktop` fails without the fix of 6086.
