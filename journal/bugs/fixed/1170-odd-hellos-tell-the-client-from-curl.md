# Bug 1170: one odd server hello told the client from Chromium and from curl

**Found by** a developer (a model), while mending [bug 1002](1002-forged-record-tells-the-client.md).

**How it showed.** At first as three forged hellos that drew another reaction than curl's. A generator then gave each kind of hello each of some 200 flaws. Of 1,576 answers, **518 drew another reaction than Chromium 156's, and 1,103 another than curl 7.88's**: another alert, another record version, or going on where the real program stops.

**Cause.** One parser and one set of rules, the RFC's, served both personas, with exceptions for the cases that had been tried. A library's reaction depends on which flaw it notices first, and on which extensions it knows.

**Fix.** Each library has its own judge of a hello, which makes its checks in that library's order (`tls/hello_verdict.hpp`). The handshake only acts on the verdict. As curl, the client also goes by a message's header in TLS 1.2, and answers a retry for a finite-field group.
The first version of the judges missed 81 cases, and a wider list found 99 more. Then 6,785 answers, most of them from a fresh seed, showed no difference.

**Not compared:** hellos that offer a ticket, whose rules follow the libraries' sources; a cookie of over 48 KB; flaws in TLS 1.2's later messages; how long a reaction takes.

**Test.** `ClearRecords.GeneratedHellosGetTheRealProgramsReactions` replays what `tests/tls/forge_hellos.py` recorded. `MisbehavingServer.*` had three expectations that the real Chromium does not meet, and now has Chromium's.
