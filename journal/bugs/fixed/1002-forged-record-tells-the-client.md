# Bug 1002: one forged record told the client from Chromium and from curl

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** when a mock answered the hello with a warning alert, an empty record, a change of cipher or an odd retry. Of 20 such answers, 11 drew another reaction than Chromium's, and 13 another than curl's.

**Cause.** The client judged every record by TLS 1.3's rules. The libraries have rules of their own for each stage, and count the records that they skip.

**Fix.** Chromium 156 and curl 7.88 were each sent 34 runs of records at four stages: first, after a retry, and after a hello of TLS 1.3 or 1.2.
`tls::ClearRecords` holds the rules that this showed. The handshake also checks a hello's legacy version and a cookie's form, takes cookies of up to 48 KB,
and as Chromium sends a change of cipher before it refuses a hello of TLS 1.3.
The list is still finite, and the same trial found [bug 1170](1170-odd-hellos-tell-the-client-from-curl.md).

**Cost.** None.

**Test.** `tls_test`: `ClearRecords.*`. `GetsTheRightAlert` expected alert 47 for a wrong session id, where Chromium sends 50.
