# Bug 1170: three odd hellos tell the client from curl (open)

**Found** by a developer (a model), who sent forged answers to curl 7.88 for [bug 1002](bug-1002-forged-record-tells-the-client.md).

| Forged answer | curl | The client as `libcurl` |
|---|---|---|
| A hello of TLS 1.2, then the header of a message that is out of order | Alert 10 | Waits |
| A retry that names a suite of TLS 1.2 | A second hello | Alert 47 |
| A retry with `early_data` | Alert 47 | Alert 110 |

**Cause.** `Handshake::check_choices` has one rule for both libraries, and `Downgrade` sees only whole messages, where OpenSSL goes by the header.

**Lead.** Let `ClearRecords::judge_message` ask `Downgrade` which types and lengths may come next. Send curl each extension in each kind of hello, and copy the table.
More cases are likely: nothing compares the client with the real programs on generated answers. A retry for a finite-field group, and a cookie of over 48 KB, were not tried.

**Test.** `tls_test`: `ClearRecords.WithOtherOddHellosGetCurlsReaction`, expected to fail.
