# What the client concludes must expire, or be tested again

Subject: The client and the tunnel

**Problem.** Testers (models) found transfers that halted or crawled while the client said `connected`: bugs [5951](../bugs/fixed/5951-lost-acks-halt-a-download.md), [5950](../bugs/fixed/5950-lost-flows-shun-good-decoys.md) and [5501](../bugs/fixed/5501-an-upload-after-a-download-crawls.md).
Each time the client had drawn a conclusion from one event, and that conclusion kept it from doing what would have shown it wrong.

## Acknowledgements

| Option | Result |
|---|---|
| The relay announces bytes that it must send again | On paper: a new frame, and the client would pay for megabytes that it has |
| Acknowledgements are frames like any other | On paper: the peer does not acknowledge a record that holds nothing else, so each would count as lost, and set a horizon |
| Follow the first record that carries each | A user with one narrow decoy, 65% of whose flows were refused, had a stream stand for a minute or too few whole ones in 14 of 60 seeds, against 4. Each plain flow's last acknowledgement took a third of a cookie, again and again |
| **The same, but for acknowledgements of no byte** | 6 of 60 |
| The same, but for those of under 16 KB | 3 of 60. Not kept, since a few young flows' bytes are enough to block a relay's buffer |

A client cannot ask its kernel on every system what has been delivered. It needs no such thing: the visit says which of its records the relay's next one has waited for.

## Horizons

The first version counted flows that were under way together as one break, so that three rounds were needed. Behind a real freeze six small pages then took 11.7 s, where the test allows 6.5.
So breaks count at once as before, and only the verdict's life goes by rounds.

## Looking for the same mistake

The [design](../../docs/design/client.md#what-the-client-remembers) lists what the client remembers. A property test gives a client one to three of twenty faults, of 1 to 256 s each, under six kinds of traffic. Two minutes later a download and an upload may each take twice a new client's time.
With bugs 5950 and 5951 mended, 15 of 300 seeds still failed. Eight showed [bug 6182](../bugs/fixed/6182-verdicts-outlive-their-faults.md) or are likely to have. In seven only the upload was slow, at about 300 KB/s.

Those seven are not traced to the end. The site for uploads had visits near the size at which one upload waits for another ([busy-link.md](busy-link.md)), so the cards that a client happened to hold may have decided its rate. The test's site now has visits well above that size, and none of 300 seeds showed it again.
In the one trace that was read, the estimate of the uplink's rate fell from 1.5 to 0.4 MB/s as the client spared it. That estimate is the next suspect.

After the fixes one of the 300 failed, for the long rest of a decoy whose handshakes had only ever failed, and that rest was then shortened too. The suite runs the first 40.

## What it costs

In the model of pages, 3222be88 against these rules, on the same fresh users:

| | Median, s | p99, s | Wire per useful byte |
|---|---|---|---|
| 800 pages, five decoys | 2.63; 2.63 | 14.4; 14.4 | 1.864; 1.864 |
| 480 pages, surveyed sites | 3.85; 3.86 | 10.5; 10.9 | 1.539; 1.547 |
| 192 pages on the poor link | 7.81; 7.81 | 105; 105 | 1.909; 1.909 |
| A download of 30 MB | 6.93; 6.93 | | 1.425; 1.425 |
| An upload of 1 MB, surveyed sites | 21.0; 21.0 | | 10.96; 10.96 |

Chats, and copies with a window, were the same to the byte.
