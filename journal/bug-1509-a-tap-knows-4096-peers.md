# Bug 1509: a tap knows at most 4,096 peers (open)

**Found by** models, in checks of 0.5.0 and earlier, and once listed as K46.

**How it shows.** Those that have left count too, until the tap starts empty. It has only been read in the code.

**No fix has been tried since.** The lead is to reuse a place once no entry names it.

**Test.** None.
