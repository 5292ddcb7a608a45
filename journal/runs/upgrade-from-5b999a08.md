# The upgrade from 5b999a08, tried

Subject: Running a station

A model followed [the guide](../../docs/operate/maintenance.md#upgrade) and the changelog from `5b999a08` to `79becef2`, on three cores of a busy machine.
The lab had two taps, two relays, three decoys and the Chromium persona. The old programs made every folder, profile and bundle, and each node had a folder of its own.
Two old clients and a new one each kept one checked stream going, and fetched a page with `curl` every second or two. The wire was not judged.

## The station

| Run | Streams whole | Pages | Slowest page |
|---|---|---|---|
| By hand; symmetric routes | 813 of 813 | 89 of 89 | 2.0 s |
| `roll` for the relays, taps by hand; split routes | 1,040 of 1,040, and three downloads of 40 s across both taps' upgrades | 126 of 126 | 1.8 s |

Each was run once. The new `refract-tap --check` names the old layout, so `roll` stops at the first tap, and ends well once the taps are done by hand.
`drain` of an old tap refused while routes crossed it, and left it `ready`. With routes off it took 2 to 4 s.
A third attempt restarted all four nodes at once, against the guide. Its taps were still `starting` after a minute, when it was ended.

The old folder opened with its publisher, keys, decoys and profiles. It had no opt-outs, consents or pools. In another folder, the new survey found a site of the old survey unchanged.
The new client served from the old bundle and state folder, with old nodes and with new ones.

## Profiles of version 7 end the old client's service

The daily survey learns a site again once its profile is 30 days old. With its record aged by 31 days, it replaced version 5 by version 7 and signed a new bundle, with no warning. The rows below were made with `decoy add`.

| The station | A client of `5b999a08` |
|---|---|
| Upgraded, with the old profiles | Works |
| One decoy has version 7 | Loads pages, but refuses every later bundle whole: "a relay sent a bundle that cannot be used, so the present one stays: the profile has version 7, and this program reads versions 4 to 6". Given the new `bundle.txt`, it exits with the last part of that |
| Every decoy learned again one to three times | The same, also after a restart |
| Every decoy learned again four times | Locked out, since relays keep three earlier profiles. It says "station busy or away", or after a restart "no station on this network". Neither names the cause |

With only surveyed sites, that takes 90 to 120 days, and less where sites change. The new client cannot then get in with the old bundle either. With the new bundle and the old state folder it does.

Two things follow from the code, and were not tried. Without bundles, an old client learns no new station key, address or opt-out of a bundled site.
And it drops shares of version 7 silently, so it goes on repeating the visits that it holds.

An old relay refuses a change that has such a profile, is `outdated`, and goes on serving. After its upgrade, `apply` mends that.
