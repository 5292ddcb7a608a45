# Bug 5852: Firefox wrote each download's address to the disk

**Found by** a tester (a model), in 0.6.0.

**How it showed.** After one download, its whole address was in GVfs's metadata, and its name in `recently-used.xbel`.

**Cause.** Firefox tells the desktop of each download, outside private windows.

**Fix.** The browser has [a desktop of its own](../../decisions/the-safe-browsers-desktop.md), uses no GVfs, and adds no recent file.

**Cost.** Its file dialog shows no network shares and none of the user's recent files.

**Test.** `test_a_wipe_ends_the_browsers_and_leaves_the_sites_name_nowhere`, which has no GVfs. That half was tried once, by the tester's script.
