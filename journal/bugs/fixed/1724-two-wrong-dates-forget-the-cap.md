# Bug 1724: two wrong dates made the client forget the day's cap

**Found by** a tester (a model), on the running programs.

**How it showed.** The cap was used up. The clock went back 30 days, on by 10, and then to today, and the client served again.

**Cause.** The step between the wrong dates began a new day, and there was only one count.

**Fix.** A run keeps a count for each date that it has seen. The step itself still begins a day, since the first date may have been the wrong one.
A restart on the second wrong date still forgot, so the counts of up to eight dates are now stored, on further lines. They show when the client was used, so they are stored only under a cap.

**Tests.** `Spending.TodaysCountOutlastsTwoWrongDates` and `.TodaysCountOutlastsARestartOnTheSecondWrongDate`.
