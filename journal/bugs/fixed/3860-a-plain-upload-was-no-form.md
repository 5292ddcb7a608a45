# Bug 3860: a plain upload was no form (fixed)

**Found by** the promise check's part `lasting`, seed 38611: four of seven plain visits to `drop` did not finish.

**How it showed.** Droopy never answered. The client gave up after 30 s, and Apache sent its error after 60. No visitor's upload ends so, and each held one of the site's threads.

**Cause.** The request kept its recorded `Content-Type`, a multipart form, and its body was noise. Droopy read on for the first boundary.

**Fix.** Such a body now ends with a boundary, one empty field and the last boundary. The noise before them is a preamble, which a server discards. The site then says at once that it got no file, which is still not the recorded answer.

**Test.** `PlainUpload.AFormEndsAsOneHoweverItsRecordsAreCut`.
