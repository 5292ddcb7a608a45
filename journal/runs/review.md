# A trial and a review

Subject: Testing

A model that had written none of the code followed the guides, and then read the code. No person has tried the product.

## The trial

From a fresh clone: `./run package`, `dpkg -x`, and then station.md, decoys.md and client.md on the hosts of a lab with one tap and one
relay. The profile came from six visits by real Chromium, captured with tcpdump, and the persona was the default. The tap had only its
unit's capabilities. The relay and the client ran as users other than root. The blocked page loaded at the first try. Beyond the guides,
the lab needed only its own root certificate and an `egress.allow` for its addresses.

`cmake --install` works for both builds, and `systemd-analyze verify` passes the three units. They were never run under systemd, which the
lab lacks. The README did not exist yet, so it was not tried.

Of 75 variants of a fleet file, a bundle and a decoy list (line ends, byte-order marks, spaces, case, other scripts, spreadsheet forms),
51 gave the expected result and 24 were refused with a cause. None was misread.

## Found and fixed

| What | How it showed | Fix |
|---|---|---|
| **A tap could read users' streams.** A token's tag has a private key of zero, and taps know every token's secret. So a tap could greet such a flow, compute both halves of the key exchange without the relay's key, and replace the user's tunnel with its own. | By reading. In a new test, two impostor tunnels then received streams. | The client ignores a greeting on a token's flow. No relay sends one. |
| **Any web page could find the client.** A `fetch` of `127.0.0.1:1080` drew a 501. | In Chromium the promise resolved, where a closed port rejects it. | A request as to a web server gets no answer, and Chromium now gives the same error for both. Timing was not measured. |
| **One change could lock a relay out of all later ones.** After `set relay0 shards 3` it put its old files back. A restart then changed nothing, and every later file was refused for the same reason. | The refusal in the trial; the rest by reading | It takes the files and keeps its running identity until it restarts, as a tap does. |
| `refract-relay --check` passed, in silence, on the wrong machine. | In the trial | It checks the capability, its addresses, and the route and MTU to each tap. |
| `checkers` could be 64, and a tap quietly used 16. | Two pages disagreed. | More than 16 are refused. |
| A pasted bundle without its start was printed whole, as a file's name. | In the trial | It is told how a bundle starts. |
| The station's package lacked `ca-certificates`, which `decoy check` reads. | By reading | Both packages depend on it. |
| The guides did not say how to install the client or start it at login, nor how a relay gets its priority without systemd. | In the trial | Added. |
| Most changes exited with 0 when a node did not get them, and `decoy add` of a listed decoy reset its port. | In the trial | They exit with 1, and the port stays. |
| One function for naming a file in a parser's error existed twice. | By reading | `io::parse_file` |

The first bug hid because the relay's side of the rule, that a token starts no tunnel, was tested, and every stand-in for the station obeyed it.

## Read and found sound

Includes point one way, no core includes a header for files, threads or sockets, and no file exceeds 500 lines. A search for unused names
found only four TLS constants that complete their enums. The TLS 1.3 state machine and certificate checks, SOCKS5, the tunnel's keys and
delivery, and the egress policy were read, and gave nothing else. Tor's transport interface was compared with excerpts of its
specification; the rest was judged from memory of the RFCs.

## A second reading

Another model, which had written none of the product, read the XDP path whole; the TCP stack's segments, socket, sender, recovery, scoreboard,
receiver and replica; the learner's dissector, decrypter, cutter and redaction; the TLS client; and the proxy's handshake. It did not read CUBIC, the
receive window's tuning or the learner's search for causes. All five findings come from reading, and none was first reproduced.

| What | Against | Outcome |
|---|---|---|
| **Most network cards strip a VLAN tag before XDP sees it,** so a tap would have forwarded every tagged frame without its tag. No lab test had shown it. | The XDP tutorial, and "XDP: The VLAN offload problem" on iovisor-dev | The tap turns stripping off on its link ports. |
| **A forged TLS 1.2 ServerHello tells the client from its persona.** The hello offers 1.2, but the client answers with an alert where curl and Chromium would wait for a certificate. | RFC 8446, 4.1.3 | Fixed: it goes on as far as a forger can lead it. A whole TLS 1.2 client was not needed, since a decoy that speaks 1.3 marks the random that it signs. |
| A SYN that asks for ECN was not taken for a SYN by a relay's closed socket, and drew a RST. | | Fixed |
| A tap's RST to a client had IPv6 flow label 0, which Linux's has not. | `src/tcp` mimics this | Fixed |
| A bad KeyUpdate draws `decode_error`, not `illegal_parameter`. | RFC 8446, 4.6.3 | Fixed |

These held: the checks on a ServerHello and a HelloRetryRequest (RFC 8446, 4.1.3 to 4.2), but for the choice of alert where an offered extension comes in the wrong message;
SOCKS5's reply codes and formats (quoted passages of RFC 1928); broadcast and egress programs on a device map (the kernel's `map_devmap.rst`); and forced wake-ups on a
ring and the clock of `bpf_ktime_get_ns` (`linux/bpf.h`). No duplicate logic was found in these parts, and a search for unused names found one function.

## A third reading

A model that had written none of it read the changes since `c3067a3` to the tunnel, the backplane, the tap's path, the relay's flows and TCP, and the
client's flows. It ran nothing, and did not read the ladder, the learner or the client's scheduler. It found no bug that loses data or exposes a user.

| Suspected | Why it holds |
|---|---|
| Early frames reuse a nonce | Theirs is the offset of a record's last byte, where no record starts, and the key belongs to one flow. |
| An ack covers early frames that the relay never read | It opens every record from the visit's start, the offer's too. A fallback detaches the lane first, so its frames are sent again. |
| The backplane's MAC leaves bytes out | NH covers the body, and SipHash the size that makes its padding unambiguous. |
| A recall returns a torn or foreign packet | Only the owner may ask. The serial is checked before and after the copy, and the successor checks the checksum. |
| The horizon starves a tunnel | Records past it still draw an ack, which lifts it. |

It also vetted the checks that were changed after they had failed. The measure was that only a route off the taps, a tap cut off when the flow began,
and the link of a tap without power may be counted apart.

| Check | Verdict |
|---|---|
| Simulator: a tap cut off up to 5 ms after the handoff | **Wider.** It covers a tap that took the watch and was cut off later. On a route in series it covers the gate too, and a tap that knows the owner. |
| Simulator: stalls at a tap that lost power | The right case, but with no limit in time, and not counted. |
| Simulator: plain flows on ports that the censor struck | **Wider.** Any earlier freeze, reset or change on those ports excuses a failed visit, however long ago. Withheld packets are still judged. |
| Simulator: all taps without power; a claim lost with its gate; a client left waiting | **Not among those cases.** The first two break P1 as worded, and the third P2. They are counted, but left out of the bounds. |
| Lab: a new flow on a bypassed flow's ports | Follows from the bypass, but harms a second flow. |
| Lab: unfinished streams | Stricter than before. |
| Lab: header breaks after a gate's wipe | **Not among those cases,** and not counted. It also blinds `old_epoch` for those flows; the simulator still checks epochs. |
| Lab: succession judged on lone crashes | Fair, since the target is about one crash and the figures among faults are printed too. |
| Overload: ten times, as demand | An estimate from two users, which the ratio of users to those admitted bears out. A failed download that began before its user's first takeover is not counted. |

## A fourth reading

A model that had written none of it read the changes to `src/` since `421422e`, and those to the tests, judges and benchmarks. It did not read
the learner's changes to causes and cutting, or the spin model. It ran unit tests and curl, and no lab. Linux's and the RFCs' rules were judged from memory.

| What | How it showed | Outcome |
|---|---|---|
| **A SYN in IP fragments reached the decoy of an owned flow.** The gate passed the SYN-ACK and ended the flow, where an ordinary one draws a challenge ACK. That broke P1 and made a sure probe. | Unit test | Fixed |
| **So did a SYN behind five IPv6 extension headers.** | Unit test | Fixed |
| So does a SYN whose TTL the tap wrongly expects to run out. | By reading | In the threat model |
| **An idle user whose listening decoy left the taps made a new tunnel every 5 s.** Each failure was blamed on the relay, so the decoy never rested. | Unit test: 61 tunnels in 5 minutes | Fixed |
| The first fix blamed every decoy that was probed during a relay's outage. | By reading | Fixed |
| **A valid certificate for any name exposes the `libcurl` persona.** curl finishes a TLS 1.2 handshake before it checks the name, and the client cannot. | curl 7.88 on loopback | Fixed |
| Unfinished fragments could take about 230 MB in each checker. | By reading | Fixed |
| A wiped gate could count a FIN's sequence number and forget the FIN. | By reading | Fixed |

The fragment probe hid because the lab's only sends data in fragments, never a SYN.

| Changed check | Verdict |
|---|---|
| Simulator: stalls after lost tries | **Wider:** one chance loss excused any stall. It now needs an outage of that flow too. Only the client's tries are counted, so on a download one loss is still enough. |
| Simulator: withheld SYNs | **Wider:** unbounded until the old flow's release. They are now bounded once its owner is dead too. |
| Lab: `old_epoch` | Slightly wider. Any overlap with a wipe of the gate makes it a break in the headers, which is still counted. |
| `bench pages` | Easier: the flash crowd has 24 users and not 48, and browsing starts over 32 s and not 5. |
| `bench relay` | Easier: users are admitted before the load, and the stand-in card's queue is shorter. |

Unit tests whose times grew follow documented changes of the product, and run in virtual time. One helper for running labs side by side existed twice, and
now exists once. No unused name was found.

## Left open

- A site cannot opt out before it is listed. If the last decoy opts out, clients keep their old bundle and go on visiting it.
- A decoy list with the address before the name, or with a further column, is refused.
- Removing the node with the highest id lets the next one reuse that id.
