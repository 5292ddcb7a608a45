# Bug 3209: a user's `--disable-features=` undid the launcher's

**Found by** a tester (a model), on the running programs.

**How it showed.** Chromium sent SSDP and mDNS on the link: nine packets, against none.

**Cause.** It keeps only the last such switch.

**Fix.** `refract-browser` joins the user's lists to its own.

**Tests.** `test_the_users_disabled_features_join_the_launchers`.
