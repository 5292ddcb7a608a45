# A newcomer's trial of the guides

Subject: Testing

Can someone set up a station from the packages and guides alone, and can a user make the client leak by accident?
The tester was a model that wrote none of the product and read none of its source. It installed both Debian packages of `58a476c6`. All findings are of that commit.

## The bed

Sealed namespaces on four cores, with one tap, one relay, and users 50 ms from the sites, with no loss or rate limit. The station had only IPv4. There was no systemd.
Four new sites ran behind Debian's h2o with BBR: Flask's manual, the Debian Reference, the Debian FAQ, and Droopy's upload page, surveyed with `--consent`.
CUBIC was not tried, since the kernel refused it as a namespace's default. The surveys were shortened, by `--visits 24 --pause 0.5 --seconds 70`.

## As an operator

The census found all four sites, at 20.2 ms where the bed had 20. The first survey refused them all (fault 7). With certificate chains it listed them all in under four minutes, and a later one found them unchanged.

| | Measured | `decoy cost`, for a slower link |
|---|---|---|
| A file of 2 MB, three times | 1.5 to 1.7 s; 4.2 to 4.6 MB | A page: 3.6 s; 5.0 MB |
| Three HTML files of 88 to 305 KB | 0.6 to 0.8 s; 2.3 to 3.4 MB | |
| A line every 5 s, for 90 s | 113 MB an hour; all back within 0.8 s | 116 |
| Sending 1 MB, three times | 0.7 to 0.8 s; 3.4 to 4.2 MB | 2.1 s; 4.4 MB |
| The same after Droopy had opted out | 59 to 123 s (eight); 99 MB (two) | 111 s; 92.5 MB |

## As a user

The router captured all that the user sent but ARP and TCP to the decoys' port 443. In whole-device mode nothing leaked when

- the client was killed, paused or restarted, or its script was killed;
- the address, the route or the interface's name changed;
- `refract0` was set down, its default routing rules were deleted, or IPv6 was switched off;
- sockets were older than `up`, or a local dnsmasq forwarded names;
- direct rules were given, with look-alike names, and with the name server inside a direct prefix.

`refract-browser` sent its pages through the relay in both browsers, also beside an ordinary window and when called twice. With no client it sent nothing.

## Faults

A *reload* is `nft -f /etc/nftables.conf` with Debian's file. The guide said that only programs that bind the real address leak after one.

| | Do this | Result |
|---|---|---|
| 1 | Have `nameserver fe80::53%eth0`; `up`; reload | **Leak:** every name goes to the router in clear. Link-local multicast leaves too. |
| 2 | `up`; switch IPv6 off and on; reload | **Leak:** ordinary IPv6 connections go direct. |
| 3 | Route a container through the machine; `up`; reload | **Leak:** its packets are forwarded in clear. |
| 4 | Have only that link-local name server; `up` | No name resolves, though the guide says "any name server". |
| 5 | Have a firewall that drops new incoming connections; `up` | No TCP works, while the client says `connected`. `iifname refract0 accept` in that firewall cures it. |
| 6 | `up`; change the address; `ip route add default via GATEWAY`, with no `dev` | The route points into `refract0`. The client has no network, and after `down` the machine has no default route. |
| 7 | Survey a site with a lone P-256 certificate | "Its handshake is too short to fill two windows". About 850 bytes failed and 2,150 passed. The guide named neither this cause nor a size. |
| 8 | Send 1 MB with no upload decoy | `costly upload` says 25 to 30 s a megabyte, and it takes 59 to 123. Its figure for data is about right. |

`up` with a mistyped bundle path sets no block, while one with a damaged bundle does. The guide's "even while the client cannot start" suggests both.

## A false alarm

One upload's hash seemed wrong. The tester's script had read the answer with a single `recv`, and had not kept it. Read to the end, 407 of 407 hashes matched (six of 1 MB, the rest of 10 KB), and 57 came in pieces.

**Since then** the three leaks and the lost default route are mended ([whole-device.md](../decisions/whole-device.md#a-reload-of-the-firewall)), `up` names a link-local name server and a firewall that drops input, and `costly upload` gives no time.
