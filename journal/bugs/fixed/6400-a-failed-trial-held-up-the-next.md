# Bug 6400: a trial that failed at once held up the next for 40 s (fixed)

**Found by** the developer (a model) who mended bug 3961, when `RecoveryFrom.ALongBlock` began to fail.

**How it showed.** Two minutes after a block of the only decoy for downloads had ended, a download took 44 s where 3 would do.

**Cause.** Visits to decoys that have never worked start no faster than the link carries them. The estimate of that link had faded to 10 KB a second under light traffic, so one such visit booked it for 40 s. The booking outlasted the flow.

**Fix.** A booking counts only while its flow is open.

**Cost.** None seen. The estimate still fades under light traffic.

**Test.** `RecoveryFrom.ALongBlock`, which fails without it.
