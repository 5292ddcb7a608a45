# Invitations: one visit of three decoys, and another for each person

Subject: The client and the tunnel

A model that played a new user needed a bundle of 44,894 characters, which no message or QR code holds. It found that a bundle of one light decoy, 3,762 characters, brought the whole in 1.4 s.
But one route in five misses the taps, so a link must name several, and its first visits must be no easier to recognise than the starter's. The aim was 1,000 characters.

## What it holds

Bytes for the three lightest sites' profiles, packed together, with Chromium. Keys and signature add 190. A QR code holds 2,685.

| Recordings of each | The lab's five sites | Surveyed sites |
|---|---|---|
| 12, as a starter | 7,471 | about 3,500, for three with room upward |
| 4 | 4,092 | |
| 2 | 3,086 | 1,707 |
| **1** | 2,448 | 1,571 |

A recording's first copy is what costs: its request's fields, and the quantiles of its gaps. So 1,000 characters (625 bytes) do not hold even one decoy. Each of these was measured alone, with one recording:

| Change | Five | Surveyed |
|---|---|---|
| Each profile packed by itself, with Brotli | 3,073 | 2,206 |
| Unpacked, and then together with zlib | 2,763 | 1,798 |
| **With Brotli,** whose decoder every client has; LZMA was within 1% | 2,448 | 1,571 |
| Quantiles rounded to four bits | 1,956 | 1,379 |
| **Rounded by at most a quarter of the way to a neighbour** | 2,118 | 1,415 |

Four bits were a wrong first choice. They would move a timer of 1,000,100 µs to 983,040 in every visit, which a censor could see.

A link is a `Bundle` with another envelope, so pinning, refreshing and the library needed no second path. Its serial is one less than the bundle's, so the tunnel needed no new request.
It holds profiles as stored bytes, with zlib at level 0, and so knows nothing of their layout.

## Which recording

With the same one in every link, all newcomers would repeat it. So relays cut up to 64 samples of each bundled site, and a link takes one by lot.
[The table](../../docs/results.md#invitations) shows that this is no worse than the starter on five sites of five, and far better on the two surveyed ones, probably since a visit there is one page, to which a remix adds nothing.
One link for all is worse everywhere ([bug 3660](../bugs/open/3660-one-link-repeats-one-visit.md)). `--for-many` therefore holds whole starters: 6,596 characters for three surveyed sites, and no QR code.
A counted site's starter draws from all its files, so links hold that too.

The measure draws from all samples. `refractctl` leaves out those with no room (none of `postgres`, 9 of 64 of `sqlite`), and draws again if a link is too long. That skew was not measured.

## What failed

The first runs gave a page to only 90.8% of 120 and 92.5% of 80, where 99% was expected. The lightest sites were the lightest because a visit is one request, which has room for the offer and nothing else.
Such a client was `connected`, made 40 visits, spent 9 MB, and could never ask for anything. The starter hides this, since some of its twelve visits have room.
Now a sample must have 200 bytes upward and 2,000 downward by the client's own forecast, and a site of which over a quarter lack that is a last resort. With two new seeds, 97.5% of 200 and all of 120 had a page.
Links grew by about 100 characters, and on the surveyed bed they now all name the same three sites.

## Smaller rules

- A client with a link asks for its decoy's share before the bundle, which may be ten times as large. The median client made one visit before its first share, and two from the bundle; in the second run, two and three. The order was not measured alone.
- No opt-out's mark matches a sample. So a site that only a link named is dropped when the bundle comes, and not kept as a withdrawn one would be.
