# Bug 5211: a message that held a whole link was refused

**Found by** three testers (models), in 0.6.0. It is also 5504 and 5904.

**How it showed.** As "no invitation" if a line broke early in the link, "cut off" if words followed a short last line, "altered" if a sender's name stood between two parts, and "more than one" if a reply quoted its start.

**Cause.** The reader made one guess at which letters were the link's. No one guess can be right, since `masha` may be a name or five digits.

**Fix.** It tries six readings of the short runs between long ones, and up to 24 places for a short end. The signature decides. A start that a good link also has is a quote. The work is bounded by 16 starts and 64 MB of reading.

**Cost.** A good bundle is verified once more. Parts that were each wrapped in another way, and also have names between them, may still be refused.

**Tests.** `IsFoundWhereverItsLinesAreBroken`, `IsFoundInPartsBelowTheirSendersName`, `AQuoteOfItsStartIsNoSecondOne`
