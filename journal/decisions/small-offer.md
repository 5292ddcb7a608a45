# A small offer, and frames in the first request

Subject: Tags and the handoff

## Problem

The offer took 210 characters of a cookie. That shut out every site that sets none, and left a flow's first request with no room for the tunnel. A flow costs a relay about 700 µs, and a page takes 12, so
a smaller offer must not cost the relay much.

## How the relay gets what it needs

Times are medians of 401 calls of our own code, with Debian 12's libraries, on one core of a busy machine.

| The offer holds | Characters | The relay's time for a flow | Verdict |
|---|---|---|---|
| Both directions' keys, sealed, at five bits a character | 210 | 12.6 µs | The old one |
| No key: the client's key share comes from the tag, and the relay repeats the exchange | About 30; about 100 when resuming | 56 to 94 µs for the key schedule, plus 63 for X25519, 100 for P-256, 384 with ML-KEM, or 1,680 for P-384 | Lost. The `libcurl` persona's share is P-384. A resumed flow needs its ticket's key too, so the room to reserve is no smaller. |
| The handshake secret | 77 or 98 | 56 to 94 µs more | Lost. A stolen tap would also get the tickets' keys. |
| No key, and a MAC over the request | About 50 | Little | Unsound. It cannot cover the record's own AEAD tag, so a flipped bit there would draw a page where the decoy sends an alert. |
| **The client's key alone** | **81 or 102** | **8.1 µs** | Chosen |

Only the first and the last were built. Of the others the costly calls were timed.

The relay had used the decoy's key for three things. To count the records after the handshake, it now gets the handshake's count. An alert is known by its length. To find tickets it gets one byte of keystream for each of four records.
A fifth ticket is therefore lost, and a padded alert is noticed only by the FIN behind it.

The offer's own MAC went, since the record must open under the key in the offer, and that covers every bit. Six bits a character had been ruled out because one value needs a backslash. A salt gets round that: one in five works, and all fail for under one offer in a million.

Profile, seed and tunnel could move into the tag, for 25 characters less. That was left: Chromium's minor fields have room for 102, and beside curl's `User-Agent` no offer fits at all.

## Frames in the cookie

Pages model: five decoys, mixed routes, profiles of 600 visits, 48 users of 10 pages, seed 71000. The scheduler was not refitted.

| | Median | Geometric mean | p90 | Wire | Flows a page |
|---|---|---|---|---|---|
| Before | 2.60x | 2.16x | 1.49x | 2.28 | 11.3 |
| With frames in the cookie | 2.59x | 2.13x | 1.38x | 2.23 | 11.8 |

At 12% of wait for 5% of wire, that is about 6% less wait at equal wire, for 4% more flows; the model is good to about 3%. An emulation had promised 13%. It took the offer to be 28 characters, which left half as much room again.
The larger gain is that a site whose visits have one GET can now carry a stream at all.

### What went wrong

At first only decoys that had worked got such frames, as with bodies. A page then took far longer when all of a user's decoys had lost their route, over 24 seeds:

| | Median | Over 3 s |
|---|---|---|
| No frames in cookies | 1.3 s | 5 |
| Only for decoys that have worked | 4.2 s | 16 |
| For trials too | 2.4 s | 11 |
| And a challenger that works stays while the best of its kind is failing | 1.3 s | 5 |

The forecast had counted on room that a trial did not use. The last row mends an older fault, which without frames takes the 5 to 2. So a refused flow that holds a stream's opening still costs something.
The choice of a tunnel's first flow leaves the cookie's room out, since that flow has no key for frames. So does the relief of a large upload, which had bought a flow for every 130 bytes.

The change also uncovered that bytes in refused flows counted as progress, which put off `no room` for minutes. Only acknowledged ones do now.

[A takeover before the first request](early-takeover.md) would free the whole record, and was not built.
