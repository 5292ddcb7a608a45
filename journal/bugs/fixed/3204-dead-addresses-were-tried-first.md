# Bugs 3204 and 3207: dead addresses and name servers were tried first, every time

**Found** by a tester (a model), on the real programs.

**How it showed.** With one of a site's two addresses dead, each connection took over 2 s. With seven of eight dead, it failed after 30 s. A silent first name server cost each name a second.

**Cause.** Attempts were 2 s apart, six addresses of a family were tried, and no failure was remembered.

**Fix and tests.** [The order of a dial's attempts](../../decisions/dialling.md).
