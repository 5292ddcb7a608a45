# Bug 275: the promise check took a slow upload for a hung stream

**Found by** the promise check, on seed 183471: 25 `silent_cut` in five parts.

**How it showed.** In 23 the application had its whole answer, had half-closed, and waited 60 s for the end. In the other two its answer was due only after its upload.
All were users with no decoy for uploads, whose uploads moved at 0.5 to 3 KB a second beside five tiny streams a second. In each the origin got more bytes after the application had given up.

**Cause.** Since [bug 12](0012-cut-upload-without-error.md), a program that waits for the end sees it only once its upload has been delivered. The check's application still gave up after 60 s without a byte of its own.

**Why the product stays.** While the upload moves, the proxy can only wait, show a clean end that it cannot vouch for, or reset a stream that is sound. So **a program can now wait for over 60 s with no byte and no error**, which 0.3.0's checks ruled out.

**Fix.** The test was replaced. Each end notes when its bytes came, and a stream is convicted if an end is open for 60 s in which neither gets a byte. That now holds for streams that end whole too.
An end to which bytes are due keeps its own limit. An application that the run's end stops while it waits is let off only if the origin was still getting bytes.

A reviewer (a model) found that this gave up the promise that no end waits so long. The wait is convicted again, as `long_wait`, and is the open [bug 314](../open/0314-long-wait-for-an-upload.md).

**Test.** `test_an_application_may_await_its_upload_for_under_a_minute`. The five seeds are in `./run bench promises --again`.
