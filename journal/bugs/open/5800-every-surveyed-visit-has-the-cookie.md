# Bug 5800: nearly every surveyed visit opens with the site's cookie (open)

**Found by** a tester (a model), on the running programs.

**How it shows.** On three sites that set one, 251 of 254 surveyed connections opened with it, against 29 of 422 readers'. One record's length alone tells users from readers 97 to 99% of the time.

**Cause.** `Browsing::chromium_visit` keeps one `--user-data-dir`, even for readers with no cache.

**Not yet tried.** A new folder for each reader who is not returning. In the tester's trial 25% then had the cookie, and such surveys twice stalled for a minute.

**No test yet.** It takes a survey of dozens of visits by Chromium.
