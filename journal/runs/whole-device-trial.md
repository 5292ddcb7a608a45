# A second search for leaks from the whole device

Subject: Testing

The [first trial](newcomer-trial.md) found three leaks after a firewall's reload. Nobody had retested their fix. This tester was also a model that wrote none of the product, but it read the script.

It followed the guide on two hosts of a lab, one with only IPv4 and one with only IPv6, and captured each one's link. After each event it ran curl by name, by both kinds of address and bound to the interface,
and dig, and sent UDP to public, link-local and multicast addresses. Node and Chromium ran after `up` and after the kill. There was no systemd.

## What held

Only flows to decoys, neighbour discovery and listener reports left after

- `up`, a second `up`, `block`, Ctrl+C, a kill of the client and its restart;
- a reload or flush of the firewall, with the client alive or dead;
- a new interface, a new default route, or a changed `resolv.conf`;
- a kill of the process that holds the second filter, and then `block` and a flush;
- the first trial's link-local name server, and its IPv6 switched off and on.

Its third leak, the container, was retested without a client, and is gone too. That and the IPv6 one now have tests, which fail with the script from before the fix.

## What leaked

All four are mended in `packaging/refract-device`, and `tests/lab/test_device_block.py` fails on each without its fix.

| Bug | Event | What left |
|---|---|---|
| [815](../bugs/fixed/0815-client-borrows-the-devices-address.md) | A route, but no usable address | The client's SYNs, from the device's address |
| [816](../bugs/fixed/0816-devices-address-after-down.md) | `down` with a connected IPv6 UDP socket | Its datagrams, from the device's address |
| [817](../bugs/fixed/0817-block-ends-with-the-device.md) | `refract0` deleted, and a reload | Everything |
| [818](../bugs/fixed/0818-old-account-stays-exempt.md) | `block` under a new account, and a reload | All that the old account sent |

## What remains

- After `down`, a program that kept a made-up address dials it in clear. By reading, a UDP socket that is bound to the device's IPv6 address can still send from it too.
  Routing rules left behind would stop both, but `down` promises to undo everything. The guide says to close programs first.
- A host whose only address is a deprecated IPv6 one has no tunnel, since Linux prefers the device's address. The untried lead is to deprecate that one too, and name it in the device's route.
- A ruleset that was saved during the block does not load while the block is set, because it names the owned table.
- State that another account owns needs `chown -R`. The client called it "damaged" and said that it could be deleted; it now says that it cannot read it.
