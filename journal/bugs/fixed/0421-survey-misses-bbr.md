# Bug 421: the survey listed a site that sends with BBR

**Found** by the model that fixed [bug 410](0410-a-slow-way-unlisted-a-site.md), and measured by two testers (models).

**Showed** at a lab site whose routes had `congctl bbr`. `decoy survey` listed it, and `decoy check` passed four of five such sites. A flow's first eight full segments then spanned under 1 ms if it was
refracted, and 7 to 16 ms if not. `decoy add` also took a profile that the learner had warned of.

**Cause.** The rule was to list a site unless a capture spoke against it. The only sign of BBR was a pause of over 2 ms in the middle of a write. At a round trip of 12 ms nearly all of BBR's gaps are shorter,
and small answers leave nothing to pace.

**Fix.** A site is listed only on evidence. `io::try_loss` gets it from the handshake alone: an MSS of 48 makes the certificate fill two windows, a late ACK makes any site far, and a reported loss shows
the sender's share and pace ([tcp.md](../../../docs/design/tcp.md#which-sites-it-can-pass-for)). The learner's verdict and the probe's go into the profile, and no way of listing takes a new profile without both.

The lab's eight kinds of site, eight checks at a time, on four cores of a machine with a load of 32 on 32:

| Sender | Checks | Passed | Refused as pacing | Refused for 5 of 10 | Unknown |
|---|---|---|---|---|---|
| CUBIC | 288 | 288 | 0 | 0 | 0 |
| BBR | 48 | 0 | 48 | 0 | 0 |
| Reno | 24 | 0 | 0 | 24 | 0 |

The learner's verdict now binds too. It objected to none of 38 recordings of the lab's CUBIC sites, all made on that busy machine.

**What lost.**

- To count pauses from 0.3 ms on. A narrow link spaces packets as a pacing sender does. In surveys of 20 visits over 12 ms, with under 50% refusing the site:

  | Sender | Way to the operator | CUBIC's of the pauses over 2 ms | Of those over 0.3 ms |
  |---|---|---|---|
  | BBR | the lab's usual | 94% | 59% |
  | CUBIC | the lab's usual | 89% | 77% |
  | CUBIC | 50 Mbit/s | 100% | 28% |
  | CUBIC | 20 Mbit/s | 100% | 34% |
  | CUBIC | 10 Mbit/s | 46% | 3% |

- Not built: to ask a capture for one burst that is too fast for BBR, by the server's timestamps. Upload sites and APIs never send one, timestamps are too coarse for a near site, and Reno would pass.
- Not built: a new version of the profile for the verdicts. Every client of 0.4.0 would have been left with its starter. They are notes among the texts, which clients pass over.

**Cost.** `decoy check` and `profile probe` need root. A site that drops SYNs with an MSS of 48 is refused, and so is one whose handshake is under 48 bytes for each segment of 1.7 first windows.
A proxy on the operator's way that ends TCP is judged in the site's place. A sender that shares CUBIC's 70% and does not pace would pass. A site that was listed by hand is not looked at again.

**Tests.** `test_a_site_that_does_not_send_as_cubic_does_is_not_listed`, `test_no_way_lists_a_profile_that_the_learner_has_not_passed`, `LossReaction.*` and `Vetting.*`.
