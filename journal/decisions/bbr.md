# BBR

Subject: Looking like the decoy

**Problem.** About a fifth of large sites run BBR. They were first played as CUBIC, which gave every flow away ([bug 421](../bugs/fixed/0421-survey-misses-bbr.md)), and then refused.

## The sender

It was written from what is known of Linux's behaviour, with the kernel's `tcp_rate.c` read for facts, and then corrected against recordings. A CUBIC flow has a null pointer in its place.
A burst keeps only a number, in what was padding, and the `DeliveryMeter` holds the rest.

`fq` is imitated too, since guides to BBR tell operators to use it. It is more than another timer: headers are made two bursts early, so they carry old ACKs and echoes.

Scripts in which every packet agrees, of 51 each, in one recording under QEMU on Debian's 6.18.15:

| Step | BBR | Behind `fq` |
|---|---|---|
| As first written | 39 | 15 |
| `fq` holds two bursts, not three; timers fire 15 µs late; a copy that arrives counts though nothing is in flight; the pacing timer is set even if no more is lost | 45 | 44 |

Debian's larger room for headers and [bug 600](../bugs/fixed/0600-icmp-draws-an-old-timestamp.md) explained the rest behind `fq`, but for `black_hole`. One of its bursts has nine segments and ours ten, in both of two recordings. The cause was not found, and that script is left out.
Live on Linux 7.3, 45 of 51 agreed at the first try and 50 at the second. `tiny_mtu` failed four times there, with a pace right at the limit between bursts of three and four, and is kept from QEMU.

| 60 random conversations, live | Exact, CUBIC | Exact, BBR | Packets per first difference, CUBIC | BBR |
|---|---|---|---|---|
| Clean link | 58 | 50 | 8,158 | 1,345 |
| 1% loss | 47 | 45 | 1,151 | 873 |

Of BBR's ten on the clean link, eight were an ACK within 25 µs of the pacing timer, which changes one echo.

**A successor** does not know its predecessor's mode, and takes it for startup, in which most visits end. Put in Linux's place at each packet of four recordings, it sent on average 0.75 times as much in the next round trip
during startup, and 1.3 times afterwards. Where Linux was about to drain, it sent 10 segments for 2. The mode could go into the will; that was not built.

## Naming a site's sender

A capture need not show BBR, and a slow link can look like it, so the learner names BBR only where the pauses rule CUBIC out. The trial settles it. Its answer to a loss shows only that a site paces.
The pace of startup is a fixed multiple of the initial window, so a second handshake times that, and one byte behind the ACK shows `fq`.

By arithmetic, BBR's third version keeps 96% of that pace and CUBIC behind `fq` 132%. The third version was not at hand. A variant that starts as Linux's does would pass.

## In the lab

The measure is the time of a flow's first eight full segments at the censor, in percent of its handshake's round trip of about 107 ms. The decoy was `news` with `LAB_BBR=1`, on three cores of a busy machine.

| The first pace comes from | Refracted flows | Their median | Median of 60 ordinary ones | Best threshold tells |
|---|---|---|---|---|
| The time to the hello | 46 | 15.3 | 14.1 | 86% |
| The same again | 42 | 15.2 | 14.0 | 91% |
| The round trip of the decoy's first data | 33 | 14.0 | 14.0 | 59%, where chance allows 68% |

The first guess was that the busy machine made the relay late. But every gap was too long by the same share: the relay had counted the client's wait before its hello as round trip.
The recordings could not show that, since they hold the ACK that taps leave out. The rest was [bug 601](../bugs/fixed/0601-bbr-lacks-the-first-round-trip.md). The whole classifier has not been run on BBR.

`LAB_BBR=1 ./run bench promises --part crashes --seconds 60 --clients 4` had no violation in 1,342 handoffs. It missed the 2 s for new streams at p99, with 12 s, while surveys shared its cores; no control was run.
`./run bench stock --control bbr --queue fq --cards virtio-net-pci` listed Debian's 6.1, 6.12 and 6.18, each as BBR behind `fq`.
