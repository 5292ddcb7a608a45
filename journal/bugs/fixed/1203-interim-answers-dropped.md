# Bug 1203: a dropped `102 Processing` made wget post again

**Found by** a tester (a model) that tried to break the proxy's fixes.

**How it showed.** A site worked for 8 s, and sent 102 each second. `wget --read-timeout=4` posted three times, and once on plain TCP.

**Cause.** Interim answers that nobody had asked for were dropped, since a program that takes one as final could use the connection again.

**Fix.** They pass with `Connection: close`.

**Test.** `Forwarder.PassesInterimAnswers*`.
