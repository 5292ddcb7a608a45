# Bug 6380: downloads save ports that are not scarce (fixed)

**Found by** a developer (a model), in [the account of the wire](../../decisions/wire-account.md).

**How it showed.** In the model 50 MB took 4% more wire and 12% longer than with 5b999a08. After the last byte, 11 MB more came.

**Cause.** Two rules [spare a NAT's ports](../../decisions/own-line.md#winning-the-rate-back): a download turns to the largest visits, and orders room for seconds ahead. Both were in force long before the bound, which a download of under 200 MB on the five decoys never meets.

**Fix.** Both now count with the square of the share of ports that is used.

**Cost.** Such a download takes 15 to 35% more flows. Two downloads of 200 MB took 7% longer, for 3% less wire. The lasting sites, for which the second rule was made, were not measured again.

**Test.** `DemandTest.ALongDownloadOrdersSecondsAheadOnlyWhenPortsRunLow`.
