# Bug 6260: a page that Chromium saved stays in the desktop's recent files

**Found by** a tester (a model), as part of 6081. 0.6.0 has it too.

**How it shows.** On a desktop with a portal, as GNOME and KDE have, the user saves a page, deletes the file and erases everything. `~/.local/share/recently-used.xbel` still holds the page's title, with the time.

**Cause.** Chromium shows the portal's file dialog if it finds one on the session bus. That dialog runs with the user's own data folder. No switch against it was found among the names in Chromium 156's program.

**Tried.** Behind `xdg-dbus-proxy --filter`, in one run, Chromium saved the page and left no name. But that would be a new dependency, and it can only list what is allowed, so it needs trials on real desktops: a missing name would cost a kept profile its keyring, or a user their input method. With no bus at all, both are lost.

**Test.** `test_chromium_cannot_reach_the_desktops_portal_whose_dialog_records_names`, a strict expected failure.
