# A second check of changed tests

Subject: Testing

A reviewer (a model) that wrote none of them read what 0c79bfe6..58f56b36 changed in the tests of the taps, the egress and the device, and in some that others had called looser.

## Looser

| Test or judge | What was lost | Now |
|---|---|---|
| The checker, for bug 1542 | A relay's bare ACKs that equal the decoy's could be out of order. That planted fault passed | It fails again, unless the flow's own data has come by the detour, or none has come yet |
| The censor, for bug 1512 | An alert just behind a full record, if the client closes before the server's FIN | **Stays.** The wire cannot tell it from nginx's data. The excuse needs 16 KB of answer, and cannot make a server seem to hang up |
| `SecondDial` | A pause or crash after the relay's acknowledgement | Back as `AcknowledgedDial`, which passes. A pause now draws one dial |
| `AbandonedUploads.NorIfAnother*` | A program that has half-closed and read nothing | Back, and fails: bug 1780 |
| The idle relay under a ban | A decoy that had answered before | Back, and passes |
| `ATrialThatFailsKeepsNoUserAway` | A relay now keeps users away by its rank | The rank is checked |
| `APageCannotUseUpTheAddresses` | It asked only after a second's rest | Back, and fails: bug 2180 |
| Addresses after `down` | Those that were never given out | Back for the name server's, and fails: bug 2181 |
| Sockets after `down` | `route_localnet`, and a bound socket with no reload | Back, and pass |
| Closed uploads, for bug 1703 | 50 MB became 12 | Both run. 50 passed ten times of ten, but may fail by bug 1881, as it once did |

## As strict, or changed with the product

- **Egress.** `TwoFamilies` only adds cases, and two expected failures became strict. The NAT test keeps its first case. The counts of dials are exact for the second try of bug 1704.
- **Taps.** `UnheardGate` keeps its assertions. A refusal from the client's side that is addressed to the client itself need no longer pass (bugs 1381 and 1600); one to any other host must, from both sides.
- **Device.** The lease's time server, the link-local port 53 and the neighbour at a given address each have another test. Direct sites moved to their own port, and to a link with no loss for bug 1841.
  Two planted faults failed the tests of `down`: no IPsec policy, and one address too few.
- `Withdrawal` wants another ending, as exactly.

## Seen on the way

The test of altered handshakes failed once in ten runs: bug 2182.
With its fix, and two other tests on its two cores, `test_probes_draw_the_same_reaction_from_both_classes` failed once: most ordinary flows had a bare ACK before the alert for a forged record, and most refracted ones none.
A starved nginx would do that, which was not proved. Alone on those cores it passed five times of five.

In the client's model, a relay that pauses for 12 s after it has dialled loses that dial, and a destination that accepts once is reported to refuse. That fits the rule for a relay that is cut off for over 3 s.
