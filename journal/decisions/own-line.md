# Downloads keep within a NAT's ports, and cover spares a throttled uplink

Subject: The client and the tunnel

A tester (a model) staged two lines that carriers really give. On both, the planner spent something that it did not know to be scarce.
"The model" is `pages-model`, in virtual time. "Five" and "surveyed" are the two stations of `./run bench pages`. The lab's runs were on two cores of a busy machine.

## Ports

Behind a NAT that gives 512 ports for 120 s each, one download took them all in 75 s, and other programs then failed ([bug 3200](../bugs/fixed/3200-a-download-takes-all-of-a-nats-ports.md)).
In the model a download at 50 Mbit/s opened 9 flows a second on five, and 29 on surveyed, where light visits are cheapest by the byte.

| Seconds for a download, on a link of 50 Mbit/s; 2 or 4 users | Five: 30 MB; 200 | Surveyed: 30 MB; 200 |
|---|---|---|
| No bound | 7.0; 39 | 6.9; 40 |
| 80 flows at once and then 3 a second, from the sites with most room | 7.0; 76 | 8.1; 99 |
| The same bound, and a flow's price rises to 1 MB as the 80 are used | 7.2; 63 | 7.8; 101 |
| The same, to 3 MB | 7.1; 60 | 7.7; 91 |
| 300 at once in any two minutes, and then one a second, with that price | 7.2; 50 | 7.1; 90 |

At 30 Mbit/s, the bound alone took a download of 100 MB on surveyed from 29 s to 109, and the price brought that back to 51.
The last row looked best, and broke its own bound: with over 400 ms between a download's flows, the tunnel starts a listener in each gap, and took up to 700 ports. So the pace is 400 ms, and **102 flows may go at once**.
With 140 at once, a download of 450 MB ran at 21 Mbit/s on five and 16 on surveyed, and took at most 497 ports. The first 60 to 80 flows are not counted, since the download is then still taken for a page. The rows that lost were switches in one trial build, which was not kept.

In the tester's script the download ran at 20 Mbit/s against 27 directly, held 282 ports after 90 s, and the other program never failed.

**The cost is half the rate of a long download on a fast link, for everyone,** unless `--ports` lifts it. Where all sites are light it is more: visits of 130 KB give 2.6 Mbit/s.
A budget that is learned would cost nothing elsewhere. It was not built, because the only lesson is the fault itself: up to a minute in which nothing on the line connects. Flows are also what a station is short of, and 29 a second for minutes is nothing that a browser does.

Pages are not counted, since on surveyed sites they take 40 flows each and a budget would slow every quick reader. Thirteen in two minutes still take the block ([bug 3640](../bugs/open/3640-quick-browsing-takes-a-nats-ports.md)).
Nor is a transfer counted that sends a quarter of what it receives, since the price would starve its upward room.

## The uplink

With 300 kbit/s up and 20 Mbit/s down, visits to a site of POSTs filled the uplink, and a download's acknowledgements waited behind them ([bug 3203](../bugs/fixed/3203-cover-fills-a-slow-uplink.md)).
`LinkMeter` sees only writes, which the kernel takes in gulps, and its guess of 1.2 MB/s fades only as megabytes pass.

`UplinkWatch` takes three SYNs in a row that are 150 ms late for a full link, and what the client has lately sent for its rate. Cover upward then costs the time that it holds the link.

| The tester's script; direct, a page takes 2.7 s and a download gets 15.6 Mbit/s | Median page, s | Download, Mbit/s | POSTs for 7 pages, KB |
|---|---|---|---|
| Before | 7.3 | 4.1 | 1,367 |
| The price, with the budget of ports | 9.8 | 8.3 | 2,049 |
| Three times that price | 25 | | 5,001 |
| The price, and no visit that holds the link for over 3 s; three runs | 7.3, 7.2, 8.9 | 8.0, 8.5, 6.9 | 852, 617, 1,902 |
| **Lateness counts from a decoy's least round trip, and the lowest rate is kept;** four runs | 6.6 to 7.1 | 8.1 to 8.4 | 556 to 713 |

The price alone made things worse. No light visit was worth it, so the rule that a backlog must move bought the most room for its bytes, which was a photo upload of 600 KB.
The bad run of the fourth row looked as if the queue had gone unseen. Either the usual round trip had crept up to meet it, or bytes that waited in the kernel had raised the rate. Both were mended at once, and which it was is not known.

| The model, without the budget of ports; 8 users, fresh seeds | Five | Surveyed |
|---|---|---|
| Median page, 0.3 up and 20 down | 8.1 to 6.0 s | 6.0 to 5.6 s |
| Download there | 5.8 to 7.0 Mbit/s | 7.5 to 7.3 Mbit/s |
| Median page, 1 up and 3 down, with a queue of 600 ms | 5.2 to **5.6** s | 6.5 to **6.7** s |
| The same with 100 ms and 2% loss; 10 up and 50 down | unchanged | unchanged |

The third row is the price of not knowing which way the queue is. Charging a visit for its acknowledgements, and telling the chooser the lower rate, gained nothing in the model.
In the lab an upload of 1 MB took 54 and 63 s with the price, and 68 and 84 s without.

Pages there still take 2.5 times the direct time. Acknowledgements are now half of what goes up, and those follow from the cover downward.

## Winning the rate back

In the model the budget held a download of 150 MB to 20 Mbit/s, and yet one of 450 MB took only 334 to 382 of the 512 ports. Three rules were wrong.

- **A fifth at once.** The pace of 400 ms was there only since listeners filled longer gaps. Now no listener starts while a download waits for a port and the relay has been heard within 2 s. So 70% go at once, and the rest one in 1.2 s.
- **A port's price kept flows from starting,** also those to the largest site. Now the site that brings most for a port is asked first, at the usual price, and only others pay for the port.
  Its size comes from all its draws: a site whose twelve cards were small by chance was never played, and so kept them.
- **The forecast ended a download within a second,** so the later room of a large visit was worth nothing. Past 20 MB it now expects up to three seconds more.

| Mbit/s in the model, on a link of 50; median of 2 or 3 users | Five: 150 or 200 MB; 450 | Ten: 30 MB; 150 or 200; 450 | With the lasting sites: 200 MB; flows/s |
|---|---|---|---|
| Before | 19; 20 | 36; 21; 18 | |
| The first rule alone | 38 | 36; not run; 23 | 36; 7.6 |
| With the second | 36; 29 | 37; 39; 26 | 28; 4.1 |
| The first and the third | 41 | 31; not run; 23 | 35; 3.9 |
| **All three** | 40 | not run; 39; 25 | 32; 2.9 |

The most ports in any two minutes were 452. In the lab, with the lasting sites, 150 MB came at 34 and 35 Mbit/s, for 204 and 212 MB and about 5 flows a second.
The third rule costs 2 to 3% more wire, and 27% more for 60 MB over ssh on the ten.

**What failed.** Sending every wanted flow to the largest site cost 1.6 wire bytes over ssh. Then one user's download ran at 13 Mbit/s for 3.3 wire bytes: `pictures` has no room upward, so no credit went up, and its room stayed empty.
Reusing a source port would take no new port at most NATs. It was not built, since no browser does that, and a censor sees it.

**All flows are counted now.** Before, a download after a few pages took 610 ports in a test. The price is that it is slow after them: straight after a call, 150 MB came at 15 Mbit/s in the lab. Pages are still not held back, so bug 3640 stays open.

**git over ssh** had seemed to fall from 16.7 to 11.5 Mbit/s. Its 20 MB take about 50 flows, which never met the bound. Run in turn on three cores, once each, b8fecf73 gave 15.0 and these rules 17.8, with 1.31 and 1.41 wire bytes; scp had 12.8 and 12.2.
So that fall was probably the spread between runs. Both still get under half of the direct rate.
