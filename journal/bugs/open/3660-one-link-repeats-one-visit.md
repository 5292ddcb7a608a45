# Bug 3660: one invitation repeats one visit of each decoy (open)

**Found** by `lab.classifier.first_visits`, which compares first visits with real ones by their record lengths.

**Showed.** If everyone has the same link, 100% of flows are classed right, against 98 to 99.7% with the starter. A client whose link names no tapped decoy likewise repeats its three visits for good.

**Cause.** A QR code holds 2,685 bytes, and three light starters take about 3,500. So a link has one recording of each decoy, where the starter of [bug 8](0008-starter-profiles.md) has twelve.

**Narrowed.** Each link takes its recordings at random, the client asks for a share before the bundle, and `--for-many` makes a link of whole starters. Nothing keeps a person from passing a personal link on.
See [the decision](../../decisions/invitations.md).

**Test.** `Samples.OneLinksVisitsDifferAsMuchAsAStartersDo`, expected to fail: in 100 visits the sample gives one size, and the starter 90.
