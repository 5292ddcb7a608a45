# Bug 5851: a site's shortcut had no proxy, and the launcher then joined it

**Found by** a tester (a model), in 0.6.0.

**How it showed.** "Install page as app" and "Create shortcut" made an entry in the desktop's menu, which started Chromium on our profile with no proxy. `refract-browser --keep-profile` then only added a window to that browser.

**Cause.** Chromium's proxy was only in its flags.

**Fix.** Every start writes the proxy, WebRTC's policy and a dead DNS-over-HTTPS server into the profile. The launcher refuses a profile that a browser without its flags holds. A temporary profile cannot protect once it is deleted, so no entry may leave the browser, which has [a desktop of its own](../../decisions/the-safe-browsers-desktop.md).

**Cost.** Sites cannot be installed or given shortcuts. An entry that 0.6.0 made for a temporary profile stays unsafe until the user deletes it.

**Tests.** `test_a_kept_chromium_profile_is_safe_without_the_flags_and_is_not_joined_then`, `test_a_browser_can_put_no_entry_into_the_desktops_menu`
