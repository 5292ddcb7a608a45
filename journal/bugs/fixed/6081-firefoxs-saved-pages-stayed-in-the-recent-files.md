# Bug 6081: a page that Firefox saved stayed in the desktop's recent files

**Found by** a tester (a model). 0.6.0 has it too.

**How it showed.** After Ctrl+S and "Erase everything", `recently-used.xbel` held the page's title.

**Cause.** The file dialog was the desktop portal's, which runs with the user's own data folder.

**Fix.** Firefox shows its own dialog, whose records are temporary. Chromium has no such setting, which is bug 6260.

**Cost.** On KDE the dialog is GTK's.

**Test.** `test_firefox_is_told_to_show_its_own_file_dialog` checks only the setting. Its effect was tried with Debian's portal and the real Firefox.
