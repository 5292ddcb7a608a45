# The TLS client and personas

Subject: Looking like the decoy

## Problem

The tag lives in the hello's random and session id, and the rest of the hello must be a real program's. libssl lets us set neither the random
nor the order of extensions.

## A template, not a description

A persona could list suites, groups and extensions field by field, or hold one captured hello and a few rules for what varies. Chromium 156
decided it: its hello has an extension (0xca34, 186 bytes) and GREASE among the signature schemes that we had not expected. A field list
would have needed code for each. The template copies whatever it does not understand, and rewrites only the name, GREASE values, key shares,
ECH and padding. Both real programs were captured with no code for either.

Capture runs the program against our own servers, and does not read a pcap, because a pcap of good visits cannot show what the program does
with a bad certificate. That turned out to differ in three ways: curl sends `unknown_ca` in the clear, Chromium sends an encrypted
`certificate_unknown`, and curl finishes the handshake before it objects to a wrong name.

## Wrong guesses

- **One libcurl persona fits all.** The first capture had a P-384 key share, where stock Debian sends X25519: the host's `openssl.cnf` sets
  the groups and signature schemes. A lab on another host would have had a fixed tell in every hello. The lab now captures its persona at
  start, which takes about a second.
- **Gaps belong to the persona.** The first format had the time from the server's Finished to the client's (curl 1.7 to 2.9 ms, Chromium 0.35 to
  1.8 ms for most, on loopback). That time is spent checking the chain, so it depends on the decoy and on resumption. It moved to the profile, and
  so did header fields.

## ML-KEM on OpenSSL 3.0

| Option | Verdict |
|---|---|
| Leave the hybrid share out | A one-segment hello with another fingerprint than Chromium's. |
| 1,184 random bytes | A 12-bit coefficient is below 3,329 with chance 0.81, so a censor's range check over 768 of them catches every hello. |
| Write ML-KEM by hand | Chosen in the end: 200 lines, checked against OpenSSL's answers. |
| Ship a newer libcrypto in the packages | Debian 12 has none, so the packages would carry a library that nobody patches. |
| A well-formed key with no private half | Used at first. A censor could forge a ServerHello that picks it, and got a plain alert where Chromium's is encrypted. Half of all sites would also have been unusable. |

The key is ephemeral, and the decoy's TLS protects no user data, which makes code of our own a small risk here.

## TLS 1.2 under another name

The first answer to a forged TLS 1.2 ServerHello took no signature and derived no key, since a decoy that speaks 1.3 marks the random that it signs.
But curl checks the name only after the handshake, so a censor can sign with any valid certificate of its own.

| Option | Verdict |
|---|---|
| Hand the connection to libssl | It makes its own hello, so the Finished would cover other bytes than were sent. |
| Leave TLS 1.2 out of the hello | Another fingerprint than curl's. |
| Derive the old keys, for one Finished each way and one alert | Chosen: about 400 lines on libcrypto's primitives. |

curl 7.88 and the client met the same libssl server on loopback: every suite that curl offers, with and without encrypt-then-MAC and the extended master secret,
TLS 1.0 to 1.2, and flights that were altered and signed or sealed again. The types, versions and lengths of their records, and the alerts inside, were compared. Six of 93 cases
differed at first: unoffered signature schemes, the point at infinity, alerts after the ChangeCipherSpec, and a HelloRequest. Now none of 94 does.
The machine's OpenSSL has no DHE suites, so those were compared on conda-forge's 3.0, with a persona captured there: none of 119 differs. Times were not compared,
and Chromium, which refuses the name at once, was not run again.
