# A newcomer tries the manual

Subject: Testing

The newcomer was a language model that had not seen the project, and not a person. It read only the README, `CONTRIBUTING.md` and `docs/`, and ran 0.6.0 from `build/bin` in labs on two shared cores.
It did not try the packages, the systemd units, `roll`, Firefox or a survey of full length. It could not set `ulimit -r`, so its relays had no real-time priority.

## What worked at first try

- `./run build`, `./run demo`, and the lab's first example.
- Pasting an invitation into the page in Chromium, comparing the code, and connecting.
- The operator's first five steps, with short surveys by `curl` and by Chromium.
- `status` in its three forms, metrics, moving them to the backplane, `decoy cost`, draining and restarting a relay, and an opt-out. The user's pages still loaded after the drain and after the opt-out.
- Finding four rules in the [table](../../docs/design/architecture.md#where-each-rule-lives): outages, admission, forbidden destinations and a NAT's ports. All four files were right, and three of the tests.

## Where it stuck

| Where | Cause | Mended in |
|---|---|---|
| A client of one's own in the lab | No page said where to get an invitation, and the lab's client holds port 1080 | The [lab's page](../../docs/reference/lab.md#a-client-of-your-own) |
| **Open a safe browser**, from `build/bin` | The launcher must lie beside the client, and the build does not put it there. **This took reading the launcher and the page's source,** the only such case | The same, and the guide to other systems |
| A station on a lab with `--no-product` | That lab has no hosts for taps or relays | The lab's page |
| A station on a full lab | The recipe ended after the survey, and pointed to a test. The ports' names, `--pin-dir` and the detach took `ip`, `mount`, `--help` and three tries | A [whole recipe](../../docs/reference/lab.md#a-station-of-your-own), which was then run in a new lab |
| The first page through that station | SOCKS reply 2: the origin has a special address, and needs `egress allow` | The recipe, and the station's guide |
| The test of forbidden destinations | `egress_policy_test.cpp` is about NAT64. The plain rule is tested in `dialer_test.cpp` | The architecture |

## Smaller mends

- **Quit** and **Erase everything** are under **More**. The page's picture was out of date, and is retaken.
- The guides now say what to do about a port in use, Chromium's warning, and a link that is too long for a QR code. The default lab's links had 6,200 to 8,100 characters.
- They explain `Left out, for want of a node key` and the exit code of `add`, have a row for restarting a relay, and warn that `decoy remove` ends an opt-out.

## What the programs did badly

The first, fourth and fifth were mended afterwards: the advice now excepts an opt-out, and both flags name a program that is pinned elsewhere. The guide explains the second. The third needs a damaged installation.

1. `decoy survey` of a site that has opted out ends with "this machine could not judge 1 site(s) ... if one is gone for good, run `refractctl decoy remove`". That command takes the opt-out out of the bundle.
2. The safe Chromium opens with a bar that calls `--host-resolver-rules` an unsupported flag, and warns about stability and security.
3. With the launcher missing, the page says to install Firefox or Chromium, though Chromium is installed.
4. `refract-tap --detach` with a wrong `--pin-dir` exits with 0, says nothing and detaches nothing.
5. `refract-tap --check` passes while another XDP program holds the ports. The start then fails with "No such device".
6. In one run, the safe Chromium's first 45 s cost about 14 MB, with one page of 117 bytes. The cause was not sought.
