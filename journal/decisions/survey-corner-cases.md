# Corner cases of finding and listing decoys

Subject: Running a station

These add to [decoys.md](../../docs/operate/decoys.md), as of 0.5.0. A survey now [looks twice](second-look.md) before it unlists a site.

## The census

- `candidates` names the 100 sites (`--most`) with the most connections that cross the taps both ways. It comments out those that the fleet file has, those that lack TLS 1.3 or are too near, and those of which under a quarter cross both ways.
- Shares and round trips come from a sample of 32 connections or more for each address, so a share can be 20 points off. A round trip `by two clocks` is as exact as two taps' clocks are, and refuses no site.
- A census reads TCP port 443, under VLAN tags and MPLS labels. It keeps 50,000 servers with eight names each, forgets the quieter half when that is full, and reports the busiest 10,000. Ctrl-C ends it early, and it still prints.
- On a tap it costs about 50 ns a frame while it runs, and the test of one flag otherwise.

## The survey

A file holds names or `https://NAME/` addresses, parted by spaces, commas or lines. Numbers and words with no dot, such as a table's ranks and headings, are left out, and
so is what follows a `#`. New sites are listed in the order given, which matters beyond 48.

With `chromium`, half of the visits keep their page open for 4 s and up to ten pauses, so that its own calls and event streams are learned. A third as many visits again have a cache, and mostly revalidate.
The survey then does the same for up to four other hosts, such as those of pictures, scripts or tiles, that a quarter of the visits or more have reached. It visits each through the site's pages, and lists it if it passes.
It leaves alone any that you have listed, removed or opted out. Such a host is a decoy of its own, and stays if you remove the site.

| A later survey finds | It |
|---|---|
| Other addresses | Lists those in place of the old. A client's flows to the old ones stay plain until it has fetched the bundle over another decoy; if all of its decoys have moved, its user needs the new `bundle.txt`. |
| Another `Server` field, protocol, suite or group; a third of nine sample pages gone or a fifth larger or smaller; a profile over 30 days old, or with any request but GET and no consent | Learns the site again. |
| Another congestion control | Learns the site again, and unlists it if that fails. Relays play its earlier profiles with the new one's TCP. |
| A `robots.txt` that closes the front page, or a site at which users would stand out: a TCP whose windows, IP IDs or ECN relays cannot pass for, one that sends as neither CUBIC nor BBR does at some address, addresses that differ in that, or requests too short for an offer | Marks the site `unlisted`, and lists it again, with its place, settings and profiles, once it passes. Nothing else unlists a site. |
| An address that fails a check or does not answer, while another passes | Warns of it, since the fault may be on this machine's own way. It stays if it was listed, and is not added otherwise. If none of a family passes, the listed ones of that family stay. Only a site that was never listed must pass at every address. One that you had removed gets every address in DNS that has passed before, since its users may hold any. |
| An IPv4 address without the DF bit | Warns of it, and lists it all the same: relays leave plain each flow that lacks the bit. Only a site that was never listed is refused for having no other address. |
| No answer from DNS, or no route, for IPv4 or IPv6 | Keeps the site's listed addresses of that kind. |
| What looks like a maintenance notice: most sample pages changed, and three different pages or fewer are left. Or errors (429, 5xx) for over a third of its pages | Puts the site off: it follows its addresses, but neither learns, lists nor unlists it, and exits with 1. What lasts three days is taken for the site. To learn it sooner, run `decoy remove` and survey it by name. |
| Rate limits in its visits, errors for what the site serves at other times, or pages that change meanwhile | Puts the site off, for as long as that lasts. Try a longer `--pause`. |
| Pauses in its sending that its congestion control does not explain, a SYN proxy, or no whole handshake in the capture | Leaves the site as it was, names the finding, and exits with 1, since this machine's own way can cause each: a link of 10 Mbit/s or less can look like BBR. A new site is refused. |
| Any other failure, which may be this machine's or its network's: no such name, no route, connections that are refused, reset or stalled, a failed check at every address, an error or a rate limit for the front page, a status of 429 or 5xx for `robots.txt`, a broken browser, a full disk; or a new profile of over 8 MB | Leaves the site as it was, names the cause, and exits with 1. A site that is kept in error costs users some plain visits, and one that is dropped in error can lock them out. If the site is gone for good, run `decoy remove`. |
| More listed sites failing, in any way, than sites passing | Unlists none, since the fault may be this machine's, and exits with 1. |

A first survey has nothing to compare a notice with. If it has learned one, the first survey after the notice learns the site again.

A survey sends what it changed to the nodes and, once you have run `refractctl bundle`, signs a new bundle, which connected clients fetch.
Surveys look after the sites in `surveys/`, each with the options that it was last surveyed with, and unlist no other. `decoy add`, `remove` and `opt-out` take a site out of their hands, even while one is running.

## Prices

Each figure is the median of five users on a link of 50 Mbit/s with no loss. They are [estimates](prices.md).
A mix lacks something if a page takes over 6 MB or three times the direct time, a chat over 50 MB an hour, idling over 20, their messages over 3 s, or the upload over 25 MB or 20 s.

## Learning and probing

An offer takes the place of 114 bytes of those, or else of minor fields, of which a browser has enough.
`User-Agent`, `Accept-Encoding` and the fields about a body or a range stay. A visit with less room is played as if it had a cookie, so its first request is longer than the real one.

- A profile goes to the censor, so `probe` keeps only paths that a logged-out visitor finds. It follows links from the front page within `robots.txt`, and looks for each path in up to 1,000 pages, styles and scripts.
  It leaves out the visits that ask for any other, and fails if those are over 5%. A plain word of a text names no path, and paths that scripts put together are not found. Read through `refractctl profile show --paths news.profile`, put those that anybody may know
  in a file, one on a line, and add `--public FILE`.
- `probe`, like a survey, fails if the server's TCP goes unheard for 4 s while it waits. It waits twice for a server that hangs up with a bare reset.
- Both hold three connections at once, or four if the visit sends a body, and fail at a site that allows fewer from one address.
- `probe` times the first keep-alive on two or three connections, which fall silent at different times, so a single loss changes nothing. It takes a keep-alive out of a profile only after two silences of over twice its interval.

- Files are pcap or pcapng, gzipped or not, merged or not. VLAN, MPLS, PPPoE, GRE, ERSPAN, VXLAN and IP in IP are unwrapped.
- A packet that one machine captured twice, as with `-i any`, counts once. Connections that were captured at two places and merged into one
  interface are left out, since their times are mixed.
- A file that starts within 30 s of another's end continues it, so rotated files lose no visit, in whatever order they are given.

`learn` says how many connections and packets it left out and why, a cut last packet included. It says that the profile cannot be listed if the relay cannot pass for the site's TCP, or if over 5% of first requests
are too short for an offer.

## Listing and opting out

A list's columns may come in any order, and others, such as a rank, are left out. A site can opt out before it is listed. `opt-out` exits with 1 if a name above or below the site's, such as its `www.`, is still listed.
The last decoy cannot be removed. If it opts out, the bundle is left with none, and clients that have a flow just then stop and say `no decoy`. Nothing can tell the others, so the command exits with 1: they go on trying it until their users are given the new bundle. It keeps its last opt-out, even after `decoy remove`, until a decoy is listed.
A user with no other decoy for pages goes on trying an unlisted site, with plain visits, until others can both ask for a page and bring it. One that has opted out is dropped by every client that gets the new bundle.
A bundle that 0.3.0 signed does not tell of opt-outs, and later clients take such a site for merely unlisted. So if a site opted out under 0.3.0, run `refractctl bundle` after the upgrade and hand out that bundle.
The bundle does not name a site that has opted out, but has a hash of its starter. That holds too if you had removed the site before it opted out, and for its earlier starters, but for those of 0.3.0 whose profiles the folder no longer has.

A profile is refused if it has under 16 visits, or if its HTTP/2 settings are not the persona's. However it is listed, a new one must also have passed `learn` and `probe`, both of a version after 0.4.0, and be under 8 MB. One that users have already stays. To change the persona, change it and every profile in `fleet.toml` at once, and run `refractctl apply`.

Leave the files named `profiles/HASH.profile` alone, since they are those copies. `profile probe` and `learn` refuse to write to one. If something else has, changes are refused
until it is back: move the new content elsewhere, and run `refractctl recover` or copy the file from a relay.

## The recorder

In each round it makes 128 visits (`--visits`) to each site, one at a time and 5 s apart (`--pause`, or the survey's pause if that is longer). Chromium makes a third more, as a returning reader. It reads `robots.txt` anew, and stops visiting a site as soon as that opts out or is unlisted.
A round takes 10 minutes at least, and only one recorder runs in a folder. The visits go to the relays as one *batch*, with no new bundle. The newest 24 batches are in use, and a recording takes about 4 KB of each relay's memory.

The recorder rests while over half of the relays are down. A relay that has missed a batch gets it with the next round, or with `refractctl apply`. Until then it leaves that batch's flows plain.

For a site that you listed yourself, learn and probe a new profile, and run `refractctl decoy add-batch FILE...`. Batches from before a site was last listed with a new profile are handed out no more.
