# Bug 913: a wrong date forgot the daily cap

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** A capped client that started with yesterday's date got its whole cap again.

**Cause.** Any change of date began a new day.

**Fix.** An earlier date keeps the count, and so does the return to the date that was left. `spent` holds that date as a third word meanwhile.

To reset only at a date later than any seen would have been shorter, but a clock that was once years ahead would then hold the cap for years.

**Cost.** If the clock was wrongly a day or two ahead, that day later begins with the count of the day before.

**Test.** `Spending.AClockThatIsSetBackAndRightAgainBeginsNoDay`.
