# Bug 5200: closing the browser undid "Erase everything"

**Found by** a tester (a model), in 0.6.0.

**How it showed.** A browser with a kept profile was closed after the wipe, as the page advised. It made its folder again, with the site's name.

**Cause.** The wipe deleted a profile that was in use.

**Fix.** It first kills the browsers of all our profiles, temporary ones too. Refusing would leave a user in a hurry with nothing erased. On Windows it tells the launchers by an event.

**Cost.** What was typed into the safe browser is lost. The page says that it closes.

**Tests.** `test_a_wipe_ends_the_browsers_and_leaves_the_sites_name_nowhere`, `test_a_wipe_ends_the_browser`
