# A station keeps the profile version that its users read

Subject: Running a station

**Problem.** After an upgrade, the daily survey learned sites in version 7. A client of `5b999a08` then [refused every bundle](../runs/upgrade-from-5b999a08.md), missed opt-outs and new keys, and was locked out after four more. Only the changelog warned of it, and an operator cannot upgrade users.

Only the last option was built.

| Option | Why not |
|---|---|
| Relays keep one old profile for good | It ends the lock-out, but the client still takes no bundle |
| Starters in version 5, and shares in 7 | Version 7 has had Chromium's window updates taken out, so such a starter would have none. And old clients, which drop the shares, would repeat it for ever |
| Both versions of every site, and two bundles | A relay cannot tell the two clients apart without a new message. It doubles the profiles that it holds |
| **Learn in the version of the last bundle, until the operator raises it** | Its price is below |

The bundle is what users are known to read, so an upgraded station needs no new setting, and a new one starts at 7. The learner leaves the window updates in the scenes, as it used to, and leaves WebSockets out. A newer profile, batch or count is refused, with the command that raises the version.

**Price.** Until then the station's flows keep [bug 1507](../bugs/fixed/1507-timer-frames-at-wrong-times.md), and it has no counts or WebSockets: no worse than before the upgrade, and no better. `status` says so. Nothing tells the operator how many users have the old client.

**Tried** with the real programs of `5b999a08`, two taps, two relays, and Chromium on one surveyed site.
`roll --detach` upgraded all four nodes in 20 s, with 336 of 336 checked streams whole and no decoy heard.
The new survey then learned the site five times. An old client took each bundle and loaded a page, and another got in from the last bundle with no state. The classifier was not run on such a profile.
