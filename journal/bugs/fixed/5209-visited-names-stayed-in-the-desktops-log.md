# Bug 5209: visited names stayed in the desktop's log

**Found by** a tester (a model), in 0.6.0.

**How it showed.** After the wipe, `~/.xsession-errors` had a site's name from Chromium, and the publisher's code and times from the client.

**Cause.** Both wrote to the output that the desktop had given them.

**Fix.** The launcher drops the browser's messages unless they go to a terminal. So does a client that shows its page on a desktop.

**Cost.** To see those messages, start the program in a terminal.

**Test.** `test_a_wipe_ends_the_browsers_and_leaves_the_sites_name_nowhere`
