# Bug 1303: more forged answers told the client from Chromium

**Found by** a tester (a model).

**How it showed.** 7 of 25 new answers drew another reaction.

**Cause.** Six were [bug 1170](1170-odd-hellos-tell-the-client-from-curl.md). The seventh was a record's header alone: the client waited for any body of up to 16,640 bytes, and the libraries have other rules.

**Fix.** The persona's rule for headers also decides whether the body is waited for. The generator now has bare headers, and a hello with curl's own group, whose lack had hidden 23 more differences.

**Test.** `ClearRecords.GeneratedHellosGetTheRealProgramsReactions`.
