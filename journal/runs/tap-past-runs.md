# The tap's past runs

Subject: Taps

The method of `./run bench tap`, and its runs before version 0.5.0. [docs/design/tap.md](../../docs/results.md#a-tap) has the figures that stand.

## Trace replay

`./run bench tap [--trace FILE] [--lanes N] [--seconds S] [--rounds N] [--only PART...]` puts the real tap between multi-queue veths in
sealed namespaces. Beside it are a plain wire and a bare XDP redirect. Each queue has one core, which makes a frame, carries it through the
link and checks it. The daemon has the other cores. It takes about five minutes.

- In each condition the wire and the tap take turns at the same trace and rate, three times. The added delay is the median of the three
  differences, and the worst is shown too. The table is loaded with 1.2 million entries first.
- The standard trace has 10 million flows at a time and 25,000 hellos a second. Every flow is to a listed decoy and every hello a
  candidate; 2% have a tag and 2% a token. It mixes IPv4, IPv6, VLAN, QinQ and MPLS, at 870 bytes a frame. A fifth of the flows show
  one direction only, and a tenth of the new ones reuse ports. `--trace` multiplies the flows of a pcap or pcapng file in the same way.
- Each frame is compared byte for byte, and must keep its place among its queue's.
- Delay is given twice: since a frame was sent, and since it was due. The second adds every stall of the sender, the machine's own
  included. The 50 µs target is judged on the first, together with the offered rate being kept.
- The flood's SYNs get no answer, and each hello follows its SYN at once, so it does not test the handshake cache.
- The figures need an idle machine, and enough lanes that the wire carries about 70 Gbps flat out. With fewer, the lanes run out of
  time and their own queues are what is measured. The run fails if the plain wire's own tail is too long to judge the tap's.

## Measured

`./run bench tap` at `3274abf`, with 28 lanes and one checker, on a virtual machine with 32 AMD EPYC cores, AVX-512 IFMA and Linux 7.3. **No condition lost, changed or reordered a frame**,
and each kept the offered rate: 5.76 million frames a second, or 3.3 million in the flood. `tests/tap/on_kernel.sh` passes on Linux 6.1.

| Figure | Measured | Baseline | Target |
|---|---|---|---|
| Flat out, with the rig on the same cores | 76.3 Gbps | 110.5 on the wire | 40 |
| The tap's cores for 40 Gbps, worked out from that difference | 4.5 | | 8 |
| Carried, with 10 million flows and 25,000 hellos/s | 40.4 Gbps | 40.4 on the wire | 40 |
| Delay since sent: p50; p99; p99.9; longest | 3.4; 15; 33; 592 µs | 2.6; 9.8; 26; 1,156 | |
| Delay since due: the same | 3.4; 26; 55; 6,223 µs | 2.6; 17; 47; 1,269 | |
| Tags found; tokens found; other hellos taken for tags | 100%; 100%; 0 | | 100%; 100%; 0 |
| Memory with 10 million flows, in version 0.3.0 | 1,974 MB | 1,974 with 10,000 | Equal |
| One core at 64 bytes with 1.2 million entries, no frame for a decoy | 99% | Bare XDP, 1.35 Mpps | 85% |
| The same, every frame for a decoy | 76% | | 85%: missed |
| p99 at 100,000 frames/s | 5.5 µs | 5.8 for bare XDP | 5 µs more |
| Tokens found under a flood of 1.5 million hellos/s, 10.1 times what the checker verifies | 100% | | 99% |

| Condition | µs added to the wire's p99, median round; the target is 50 | Worst round |
|---|---|---|
| Standard | 5.3 | 6.1 |
| Daemon paused | 4.4 | 4.5 |
| Daemon killed | 4.2 | 4.4 |
| Daemon upgraded | 5.1 | 25.5 |
| No relay | 12.1 | 12.1 |
| Checker slowed to 7,500 checks/s | 5.0 | 8.3 |
| Table full, 2.5 million entries | 5.9 | 7.0 |
| Flood of hellos | 2.9 | 9.3 |

Two more runs of `--rounds 1 --only standard` added 17.2 and 12.5 µs and found every tag. **One of them found only 99.95% of the tokens.** The tap had shed no hello, and the cause is not known.

The margins depend on the machine. On a slower EPYC without IFMA, earlier versions added 33 to 48 µs and missed up to 0.6% of tags in some runs, and single rounds on a Xeon reached 60 µs.
[journal/decisions/tap-delay.md](../decisions/tap-delay.md) says where the delay comes from.

### Against 0.3.0

Three runs of each version in turn, on a slower 32-core EPYC VM without IFMA. It cannot keep 40 Gbps, so these are `--only standard --seed 7101` to `7103` with `LINK_GBPS` in `bench/tap.py` set to 20. 5.8 million flows sent. **No frame was harmed.**

| At 20 Gbps | 0.3.0 | b66f7db |
|---|---|---|
| µs added at p99, median round | 10.1, 9.2, 9.8 | 11.2, 9.9, 20.9 |
| The same, worst round | 10.3, 16.6, 13.2 | 14.9, 11.8, 26.8 |
| Tags found, %; the target of 100 is missed | 99.88, 99.93, 99.73 | 99.83, 99.78, 99.83 |
| Tokens found, % | 100 | 100 |
| Flat out, Gbps (the wire) | 52.5 (74.7), 49.6 (72.5), 51.8 (74.1) | 48.5 (72.2), 50.3 (73.7), 52.1 (75.2) |

**At 40 Gbps both versions miss the 50 µs on that machine**, and fall short of the rate. In the standard condition 0.3.0 added 69 to 86 µs and 62eb63f 69 to 79, to a wire whose own p99 was 69 to 87. Neither harmed a frame in any condition. [The journal](cost-of-fixes.md) has every run.
