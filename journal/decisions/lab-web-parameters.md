# The parameters of the lab's web

Subject: Testing

[traffic.md](../../docs/reference/traffic.md) says what the sites and users are. These are the distributions behind the figures of 0.5.0.

## Decoys

Sizes are log-normal, given as median and sigma. Popularity is Zipf. A decoy's files are the same for every seed; visits differ.

| Decoy | Server | Key | One visit |
|---|---|---|---|
| `news` | nginx, HTTP/2 | ECDSA | 1 or 2 pages, 1 to 5 s apart: one of 200 documents (40 KB, 0.5), then 5 to 30 of 2,000 objects (8 KB, 1.3) at once |
| `files` | nginx, HTTP/1.1 | RSA | 1 to 4 of 300 files (200 KB, 1.2; at most 20 MB), up to 1 s apart |
| `app` | Caddy, HTTP/2 | ECDSA | 5 to 40 POSTs (1 KB, 0.8), answered (3 KB, 1.0) after 5 to 80 ms. After the first answer they go 150 ms apart on average, and may overlap |
| `photos` | Apache, HTTP/1.1 | RSA | 1 to 3 uploads (150 KB, 1.0), up to 1 s apart, with answers of 40 to 200 bytes |
| `feed` | nginx, HTTP/2 | ECDSA | An event stream of 10 to 30 s, with 100 to 600 bytes every 0.3 to 2 s, and a POST (200 B, 0.5) every 2 to 10 s |
| `wiki` | HAProxy, HTTP/2 | ECDSA | 1 to 4 articles (25 KB, 0.9), 0.2 to 2 s apart, each with 1 to 8 figures (15 KB, 0.7) |
| `docs` | nginx, HTTP/2, gzip | ECDSA | 1 to 4 pages of Debian's `python3-doc` with their objects, 2 to 10 s apart. Only their status is checked |
| `tiles` | nginx, HTTP/1.1 | ECDSA | 5 to 40 of 5,000 objects (3 KB, 1.0), on average 150 ms apart. This kind is assumed, not surveyed |

`--surveyed` lists ten sites of Debian's software and content, by `refractctl decoy survey` with Chromium. Only its waits are shorter than the defaults. The survey runs once, and its folder stays in `build/lab-cache`.
These sites have no ordinary visitors. Nothing may be tuned to `httpd` or `sqlite`.

| Site | Content | Server | Cookie | Sender |
|---|---|---|---|---|
| `python`, `httpd` | Manuals | nginx, HTTP/2 | no | CUBIC |
| `postgres` | A manual | nginx, HTTP/1.1 | yes | BBR |
| `sqlite` | A manual | nginx, HTTP/1.1 | no | BBR |
| `ikiwiki` | That program's own wiki | nginx, HTTP/2 | yes | CUBIC |
| `gallery` | A page for each photograph, written by the lab | nginx, HTTP/2 | yes | CUBIC |
| `pictures` | Those, from `mate-backgrounds` | nginx, HTTP/2 | no | BBR |
| `atlas` | Leaflet, in pages written by the lab | nginx, HTTP/2 | yes | CUBIC |
| `relief` | Its tiles, from `marble-data` | nginx, HTTP/1.1 | no | CUBIC |
| `monitor` | Prometheus | Caddy, HTTP/2 | no | CUBIC |

`--catalogue N` adds sites of the same kinds in turn, named as `s0051-1.news.example`. Each has its own addresses, distance and routes, and is served by
its kind's host. Nine of each kind have their own favourite objects and their own profile, from up to 64 visits, which take three minutes to record. Further
sites repeat those under their own names.

## Ordinary visits

A visit is one connection, with a browser's headers and a cookie of 250 to 450 characters. A quarter resume an earlier session of the
same host, but libcurl does so only at the HTTP/1.1 decoys: it ends an HTTP/2 connection with no `close_notify`, and offers no ticket on the next. The profiles say so, and so the proxy does not resume there either. Chromium resumes everywhere. Visits start as a Poisson process, evenly over the decoys.

libcurl makes them (`lab-web visit`), unless the lab's persona is `chromium`. Then headless Chromium makes the same visits with
`fetch`, in one browser context for each open visit. That costs about 0.25 s of CPU a visit and 600 MB a host, and checks status
codes, not bytes. Both honour `SSLKEYLOGFILE`.

## Pages

`--seed` generates 200 sites of 100 pages. A page has a median of 1.9 MB, a 90th percentile of 7.7 MB and a median of 66 objects, on 3
to 12 hosts with one new HTTP/2 connection each. It loads in three waves: the document, the 60% of objects that it names, and the
rest. Half of the loads are return visits that find 60% of the objects cached, which brings the mean transfer to 2.4 MB.

## Links and samples

`lab-linksim` times a frame from the kernel's stamp on its sender's core, so only its release can be late. Jitter keeps each client's packets in order, and offloads are off.
A host's links are the same in labs of any size. Taps are dealt out among route groups, and clients four at a time.

A classifier can tell a profile of 120 visits from real visits, which is why large labs take 3,000.
