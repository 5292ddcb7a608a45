# The fleet in cells, on a cheaper rig

Subject: Scale, and versions compared

## The question

[The first run in cells](cells.md) carried 817 pages a second, but its rig filled first, so most of its failures were not the product's. One machine of 32 cores is still full at about a tenth of the target.
Does the fleet carry 1,000 pages a second with under 0.1% failed once the rig has room, with split routes and the default persona? And what does the crash of a third of the relays do at that load?
The plan is one cell and eight, and then 60 only if eight carry 85% of linear.
