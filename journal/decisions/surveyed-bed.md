# What the survey learns, and a bed that shows it

Subject: Running a station

**Problem.** Every figure rested on five decoys that the lab had shaped itself. A tester (a model) surveyed two manuals with version 0.4.0. On them a chat cost 1,600 MB an hour, idling 560, and sending 1 MB took 97 s and 607 MB.
The survey knew only whole page visits with an empty cache, so each line of a chat rode on one.

## The survey

| Connection | How it is found |
|---|---|
| A returning visit | One visit in four has a cache. |
| A page's own calls and event streams | Half of the visits keep their page open for a while. |
| Hosts of pictures, scripts and tiles | Chromium's network log names them. Each is then surveyed through the pages that reached it. |

Every shape is one that the browser made. The shares of a quarter and a half are assumptions, as is which pages are popular.

A reader's stay first counted from the browser's start. With seven surveys on three cores, one site then had only 16 usable connections from 26 visits, probably since some readers left before their page had begun. It now counts from the first handshake.

Not built: one capture for a site and all its hosts. It would spare the site a second survey's visits, but the hosts' addresses are not known beforehand, so it would record all of the machine's HTTPS.
Nor is there a visit that follows a link.

### Event streams and uploads

No site of the bed has either, so each was tried on a page written for the purpose, behind nginx. The prices are those of `decoy cost` with that one site, not a lab's.

| Site | Learned | Price |
|---|---|---|
| One event of 200 to 500 bytes a second | 25 visits, once [bug 780](../bugs/fixed/0780-an-event-stream-hung-the-survey.md) was fixed | Chat 15 MB an hour; idling 7.7 |
| A script that posts the chosen file, with samples of 150 to 600 KB | 25 visits, of 141 KB up on average | Sending 1 MB: 3.6 MB and 3.7 s |

An upload could have been one `curl --data-binary` to an address that the owner names. That was not built: its fields, encoding and order would be ours, and no visitor's. Instead the survey's extension chooses a file in the site's own page.
What stays assumed is the samples, which the operator gives, that half of the visits upload, and that a visitor chooses at once. A person takes seconds, so a censor who has real visits can tell.

## The bed

[traffic.md](../../docs/reference/traffic.md#decoys) names its ten sites. They were chosen for their kinds, before any figure was taken, and nothing has been tuned on them. `httpd` and `sqlite` are kept out of all tuning.
It has no package mirror and no ordinary visitors yet. The survey listed all ten, three of them as BBR, and found `pictures` and `relief` by itself.

| Site | Connections | Requests | KB down |
|---|---|---|---|
| `monitor` | 20 | 12 | 709 |
| `python` | 19 | 17 | 427 |
| `pictures` | 26 | 1 | 327 |
| `atlas` | 26 | 4 | 154 |
| `httpd` | 17 | 7 | 110 |
| `relief` | 156 | 1 | 37 |
| `sqlite` | 25 | 3 | 23 |
| `ikiwiki` | 16 | 4 | 19 |
| `postgres` | 19 | 3 | 6 |
| `gallery` | 22 | 2 | 1 |

## First figures

`./run bench pages --beds surveyed --visits 20 --clients 6 --reading 5 30 --seed 1 --only browsing talk chat`, and `bulk` with two clients. Each ran once, all side by side on three cores of a busy machine, whose links were up to 4 ms late at p99.
The survey made 20 visits where its default is 64. The client is that of 5f4d468.

| | Measured | Target |
|---|---|---|
| 30 pages: median against direct | 2.2 | 1.7 |
| Their wire bytes for each useful one | 1.75 | 2.0 |
| Chat, MB an hour, with 93% of answers within 2 s | 79 | 30 |
| Idling, MB an hour, in its first 75 s | 76 | 10 |
| Sending 1 MB | 23 s; 42 MB | 20 s; 25 MB |

Real Chromium on small pages was not measured, and neither was the cause of any miss. The likely ones: a page takes 46 flows, since most visits are small, and no visit holds a request open, so a waiting user needs one new visit after another.
