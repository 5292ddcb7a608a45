# Bug 314: a program waits for over a minute while its upload moves (open)

**Found by** the promise check, on seed 183471. It was first taken for a flaw of the check ([bug 275](bug-275-a-slow-upload-passed-for-a-hang.md)). A reviewer (a model) saw that it breaks a promise.

**How it shows.** A program has half-closed and has its whole answer, and its upload moves at 0.5 to 3 KB a second. It gets no byte, no end and no error for over 60 s. No byte is lost.

**Cause.** The fix of [bug 12](bug-012-cut-upload-without-error.md) holds the end back until the upload has been delivered, and the proxy accepts more than such a user can send in a minute.

**Why it is open.** To show the end sooner brings back bug 12, which is worse, and a reset cuts a sound stream. To accept fewer bytes from a program whose upload is slow might shorten the wait, and has not been tried.

**Tests.** `*.NobodyWaitsAMinuteForTheEnd*` is expected to fail. The promise check reports `long_wait`.
