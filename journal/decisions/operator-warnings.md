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
| Route traffic off a tap before a drain; start a new tap at once; keep an upgrade's order; wait 270 s with one tap ([bug 2046](../bugs/open/2046-upgrade-of-a-lone-tap.md)) | Not tried. Each needs the daemons to tell or remember more, which belongs to the design for a lost tap. |
| Keep the recorder running | Not tried. It is a steady load on other people's sites, which the operator should choose. |
