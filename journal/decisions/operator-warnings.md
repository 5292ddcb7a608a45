# Which of the operator's warnings became defaults

Subject: Running a station

A review (by a model) listed the places where the guides warn the operator instead of doing the right thing.

| The guide said | Outcome |
|---|---|
| Run `refractctl bundle` again well before a year is over | Gone. Any change, the daily survey included, signs anew once half of the bundle's life has passed. |
| Unlist sites again after an upgrade; use `--from TAP`, though the message names a relay; repeat a failed opt-out after a restore | Gone with the [log of refusals](refusals.md). |
| Name a NAT's other addresses | `relay add` demands them. |
| If a survey that ends a consent is cut short, run it again | Advice only. The next change unlists the site, and the daily survey lists it again. |
| Opt out each of a site's names | Stays. The command fails and names those that are akin, but only the operator knows whether two names have one owner. |
| Delete the key log; delete exported keys | Stays. Both are the operator's files, and a command cannot know that they have been used for the last time. |
| Read the candidates before a survey | Stays. A census holds no client's address, so it cannot count distinct clients. |
| Stop surveys before a restore | Stays. A restore is `mv` and `tar`, which take no lock. A survey now refuses a folder that is behind, or that reaches no node. |
| Route traffic off a tap before a drain | `drain` refuses while users cross it, and a [warden](warden.md) moves the routes. |
| Keep an upgrade's order; wait 270 s with one tap, and go on though its drain fails | `roll --detach` does all of it ([bug 2046](../bugs/fixed/2046-upgrade-of-a-lone-tap.md)). |
| Hand out the new client before any survey runs | Gone. A station [keeps its profile version](profile-version.md). |
| Start a new tap at once | Stays. Only a disk could tell a tap that never ran from one that is cut off, and an old disk would let decoys be heard ([bug 159](../bugs/open/0159-absent-tap-stopped-handoffs.md)). |
| Stop cut-off relays before their clients go to other taps | Stays. No command reaches them. With a warden, a lost tap need not be removed at all. |
| Back up after each export | Stays. A copy on the same machine would be no backup, and `refractctl` cannot see another. |
| Put `roots` in the bundle, for Windows | Stays. With a bundle's own roots, a client no longer notices a scanner by its unlogged certificates, and a site that changes its authority fails until the next bundle. |
| Addresses cross the backplane in the clear | Stays, as [bug 1456](../bugs/open/1456-addresses-on-the-backplane.md). It needs a new version of the backplane. |
| Keep the recorder running | Not tried. It is a steady load on other people's sites, which the operator should choose. |
