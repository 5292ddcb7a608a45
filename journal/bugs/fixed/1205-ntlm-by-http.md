# Bug 1205: NTLM sign-in no longer works by the `http://` proxy (a cost that we keep)

**Found by** a tester (a model). `curl --ntlm` got a 401 in 4 of 4 tries, and none by SOCKS or with 0.5.0.

**Cause.** NTLM needs two requests on one connection, and a connection now [carries one](../../decisions/kept-http-connections.md#why-it-was-undone).

**Why it stays.** To keep the connection after a 401 would let any site choose to have it kept, which brings bugs 900 and 901 back. The failure is an honest error, and the changelog sends such users to SOCKS.
