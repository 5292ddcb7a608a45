# Bug 6101: a stream could stay open after its closer had gone (fixed)

**Found by** a developer (a model), on reading the fixes of [bug 5003](5003-a-clean-close-becomes-a-reset.md) and [bug 2301](2301-a-destination-waited-a-minute-for-its-error.md) again. It was never released.

**How it showed.** In two ways, both staged in virtual time. A reader that wrote and reset, just after its end had finished in its place, held its stream until the tunnel ended. And a program that gave up a site which had vanished kept its client paying for cover until the relay gave the site up, 17 minutes later.

**Cause.** A broken connection waited for room for its last bytes, though its direction had been finished. And the client waited for a FIN or a reset that only the relay still owed.

**Fix.** A finished direction waits for no room. The relay says *closed* as soon as no byte can move any more, also behind an error.

**Tests.** `StreamEndTest.AReaderThatWritesAndResetsJustAfterThatNewsHoldsNoStream` and `SilentSite.*`.
