# Bug 1126: a page in the tunnel could embed a direct site

**Found** by a model, and first noted in the threat model. The page names an image at a `--direct` site, with a mark for this visitor. Whoever runs or watches that site then has the visitor's real address.
The other way round, a direct page could embed a tunnelled site, and learn that its visitor uses a relay.

**Cause.** A rule went by the destination alone. By SOCKS, by `CONNECT` and at the device, a typed address and an embedded image give the client the same bytes. So no entrance that leads both ways can be safe.

**Fix.** Direct sites have a proxy of their own, at the next port, which serves nothing else. The main proxy and the device refuse them, before any lookup.

| Considered | Why not |
|---|---|
| Judge by `Referer` | Only `http://` shows it, and a page can hold it back |
| Send a direct site through the tunnel at the main entrance | A bank that knows its customer would see a relay's address |
| Refuse private addresses there too | Printing knows no proxy, so users would run `down` to print, and expose every program |

**Cost.** It breaks a documented use of 0.5.0: a program must now name the second port for direct sites. One with no proxy setting reaches only private addresses directly, and not by name.

**Private addresses** were at first served at both entrances, for printing. Any page could reach them, so they now follow the same rule. That deleted the device's direct associations.
A program with no proxy setting now needs a forwarder to such a machine, as the guide shows.

**Tests.** `test_a_page_in_the_tunnel_cannot_embed_a_direct_site`, `DirectRules.NoEntranceLeadsBothToTheTunnelAndToADirectSite`, and for the device `test_rules_send_only_their_sites_direct*`.
