# Personas' corner cases

Subject: Looking like the decoy

These are the details behind [docs/design/personas.md](../../docs/design/personas.md), as of version 0.5.0: corner cases, tuning constants and the reasons for small rules.

The built-in `libcurl` was captured on a host whose `openssl.cnf` prefers P-384. Its hello follows that file, so the lab captures its own at each start.

A capture takes 56 connections, one more on HTTP/2, and one each with an unknown issuer, an expired certificate and a wrong name.
A server cannot see `read_buffer` or `upload_records`, so a capture, and a file without them, get Chromium's if the hello has GREASE, and otherwise libcurl's.
Only extensions between the first and last GREASE are shuffled, and only a hello of 256 to 511 bytes is padded.

A censor can forge a ServerHello that picks **TLS 1.2** or earlier. The client then goes on as its persona would, and sends no request. Under a valid
certificate for another name, `libcurl` finishes that handshake and then closes, as curl does, with RSA, DHE or ECDHE and with GCM, ChaCha20 or CBC.
`tests/tls/downgrade_test.cpp` has the reactions of curl and Chromium to such forgeries. Malformed handshakes are compared on a finite list only.

A valid chain is remembered for its name until the first of its certificates expires, up to 256 chains.

ML-KEM-768 is built in (`src/tls/ml_kem.cpp`, checked against OpenSSL's answers).

## Tests

`tls_test` replays RFC 8448's first trace byte for byte, runs both personas against libssl in every suite and group, and meets a
server that breaks one rule at a time. The hybrid exchange is tested when a newer OpenSSL is on the library path:

```sh
micromamba create -y -p /tmp/openssl -c conda-forge 'openssl>=3.5'
LD_PRELOAD="/tmp/openssl/lib/libcrypto.so.3 /tmp/openssl/lib/libssl.so.3" build/bin/tls_test --gtest_filter='*Hybrid*'
```

## Measured

`pytest tests/test_personas.py` captures the installed Chromium 156 and compares 60 of our hellos with its own.

| | Chromium | Ours |
|---|---|---|
| JA4 | `t13d1517h2_8daaf6152771_cb7bf5808d99` | the same |
| Hello record to `localhost` | 1,917, 1,949, 1,981 or 2,013 bytes | the same |
| HTTP/2 SETTINGS and WINDOW_UPDATE | `1:65536 2:0 4:6291456 6:262144`, 15,663,105 | the same in the persona; a flow sends its profile's |
| Alert for a bad certificate | `certificate_unknown`, encrypted | the same |
