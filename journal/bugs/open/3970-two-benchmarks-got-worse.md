# Bug 3970: two benchmarks gave worse figures than earlier releases had (open)

**Found by** [the last figures of 0.6.0](../../runs/last-figures-of-060.md). Each ran once, beside other benchmarks, and not in turn with an older version.

- Only 143 of 195 live TCP scripts agreed with Linux in every packet. Of the scripts, 51 need BBR, and a packet that is 2 ms late also fails one. The benchmark does not name those that differ.
- A relay made 0.84 times HAProxy's new connections, where it had made 1.3 to 1.5 times. The load's cores were nearly full.

**Cause.** Not traced. Either may be the machine's.

**Test.** None. `./run bench tcp` and `./run bench relay --only connections` print the figures.
