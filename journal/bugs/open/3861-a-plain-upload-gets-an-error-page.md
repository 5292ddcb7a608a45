# Bug 3861: a plain upload gets an error page (open)

**Found** while [bug 3860](../fixed/3860-a-plain-upload-was-no-form.md) was traced, by reading Droopy's source. The difference was not measured.

**How it shows.** An upload that is not taken over holds no file, so the site answers otherwise than it answered the recorded one. A censor can tell that flow by its sizes.

**Cause.** A body that the site accepts would be stored or published there.

**Not fixed.** A lead is [the trial that sockets get](../../decisions/plain-sockets.md), which would probably refuse most upload sites.

**Test.** `PlainUpload.AFormHoldsAFile`, which is expected to fail.
