# Bug 470: many uploads at once made the client refuse every new stream

**Found by** an independent tester (a model), on the running programs, with no fault.

**How it showed.** Beside 100 uploads on a link of 1 Mbit/s, 22 of 35 small streams got SOCKS 3. The same bytes in 20 uploads refused none. By reading, the tester also found that in an outage with bytes waiting a new stream was refused after 10 s, not 45.

**Cause.** The client opens no stream while another has waited 10 s for its turn ([bug 19](0019-download-decoys-starve-streams.md)). That was meant for a few hundred bytes a second. But a turn was a whole record, and 100 of 16 KB take 13 s. And in an outage nobody gets a turn.

**Fix.** A stream that has waited over 2 s gets only its share of what 2 s carry, at the rate that it saw while it waited. A round then takes about 4 s at most, until shares reach the least turn of 128 bytes.
While no byte is being acknowledged, new streams wait their 45 s.

| Option that lost, on paper | Why |
|---|---|
| A fixed round, such as 128 KB, split among those that wait | It is too long again at 128 kbit/s, and splits every record of a fast page into more frames. |
| The least turn for all that are late | Those that are on time would take nearly all, and the rest get 64 bytes a second. |
| 45 s for every stream that waits | Where room really is scarce, 45 s of new streams would be let in at once, and starve the old ones. |

**Tests.** `*ManyUploads*` and `ClientTest.AnOutageWithBytesWaitingRefusesNoNewStream`.
