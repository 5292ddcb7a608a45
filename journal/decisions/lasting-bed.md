# A bed of sites whose connections last

Subject: Running a station

**Problem.** The ten [surveyed sites](surveyed-bed.md) have only short page visits. A chat on them costs 94 to 143 MB an hour, and sending 3 MB takes over a minute. The cure should be decoys with long connections, and there was no real one to learn from.

## The sites

They were chosen for their kinds, from what Debian 12 has, before any figure was taken. **Nothing may be tuned to `chat` or `drop`.** The ten sites stay as they are, and `--lasting` adds these to them.

| Site | Software | Kind | What the lab had to assume |
|---|---|---|---|
| `notebook` | Jupyter Notebook | WebSocket, both ways | One cell, which prints Python's maxims |
| `chat` | Glowing Bear, WeeChat, ngIRCd | WebSocket, both ways | Another member says a line of `fortunes` every 2 to 12 s |
| `desktop` | noVNC, TigerVNC | WebSocket, both ways | The screen shows `top` |
| `dashboard` | Netdata | Polls on one connection | Nothing |
| `radio` | Icecast, Ices | An answer with no end | A game's three tunes |
| `video` | MediaElement | Large answers | A page for each of Le Biniou's clips, which have at most 4.3 MB |
| `mirror` | nginx's index | Large answers | It holds these sites' own packages |
| `dokuwiki` | DokuWiki, PHP-FPM | Uploads | Anyone may upload |
| `drop` | Droopy, behind Apache | Uploads | Nothing |

Debian 12 has no collaborative editor, and no game that is played over a WebSocket. So **no site here has a socket of 50 records a second**, which the model of a cheap call had assumed. `desktop` might, with a visitor who moves the mouse. No site has an event stream either.

## What they do, and what the survey makes of them

`./run bench lasting` has Chromium use each site once and stay for 60 s. The survey is that of 5b999a08, with 24 visits. Each ran once, on three busy cores.

| Site | Most seconds with data on one connection | Most KB up; down on one | The survey |
|---|---|---|---|
| `notebook` | 7 | 8; 4,920 | Refused: Jupyter's `robots.txt` keeps robots away |
| `chat` | 8 | 4; 1,029 | Its scripts, 536 KB, and no socket |
| `desktop` | 19 | 12; 264 | Refused: its front page redirects, though only within the site |
| `dashboard` | 55 | 37; 2,053 | 14 requests and 1,848 KB, so little of the polling |
| `radio` | 61 | 3; 674 | Its status pages, 13 KB, and no stream |
| `video` | 2 | 4; 2,237 | 2,482 KB |
| `mirror` | 4 | 3; 21,962 | One request of 1,409 KB on average. It took over 12 minutes, where it had promised four |
| `dokuwiki` | 4 | 701; 654 | Pages of 331 KB. No consent to uploads was given |
| `drop` | 5 | 700; 9 | Its form, 6 KB. Likewise |

So the survey lists seven of nine, and finds no connection that lasts. A lab with `--lasting` goes without the sites that it refuses.

**A slip on the way.** The mirror first held the packages that build this project. One of those need not be Debian's own on a developer's machine, and then cannot be downloaded.
