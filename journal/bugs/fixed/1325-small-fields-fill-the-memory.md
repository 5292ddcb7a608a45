# Bug 1325: heads of empty fields cost 24 times their size

**Found by** a tester (a model) that tried to break the proxy's fixes.

**How it showed.** 100 heads, 29 MB in all, grew the client to 720 MB.

**Cause.** Only a head's bytes were limited, and each field takes 64 more.

**Fix.** A head or trailer has at most 1,000 lines.

**Test.** `Forwarder.RefusesHeadsOfOverAThousandLines`.
