# Long connections: the promise check, the classifier and browsers

Subject: Testing

All runs were on three cores of a busy machine, with the Chromium persona and a new survey of [the bed](lasting-bed.md), less [its sockets](plain-sockets.md).

## The promise check

**Problem.** The judge took 25 s of silence for a death, and these sites' visitors leave connections idle for 75 s.

| Evidence of a visit's own pause | Verdict |
|---|---|
| A longer limit for each site | Not built. It would excuse any stall of 75 s there. |
| The client logs its pauses | Not built. The product would vouch for itself. |
| The lab draws the visit again from the listed profile | Chosen. The client's log gives only the seed and the profile's id. |

A silence passes if nobody awaited an acknowledgement, and the script pauses within 512 bytes of that place for at most 13 s less. That is the old slack: 25 s, less the longest pause of 12.
A plain flow's pause may come at any place, since a real answer has other sizes. Its decoy may close first only if the script's does, at the end of such a pause.

Each run of the part `lasting` had four users and 25 crashes of a relay. None had a leak, a wrong byte or a lost stream.

| Seed | Handoffs | Violations | Cause |
|---|---|---|---|
| 38611 | 5,480 | 4 plain uploads hung | [Bug 3860](../bugs/fixed/3860-a-plain-upload-was-no-form.md), mended |
| 38612 | 6,420 | 2 stalls | The new judge: a client's FIN, answered within 0.3 s, was under way at the 25th second. A byte must now have been owed for 7 s, at any time in the silence |
| 38612 | 5,475 | 3 plain flows that the decoy closed | The new judge: nginx's GOAWAY came 0.1 ms before its scripted close. The close may now follow within a second |
| 38612 | 5,920 | None | 719 refracted flows lasted over 30 s, and 703 had a long silence |

## The classifier

`./run bench classifier --quick --surveyed --lasting --decoys radio,video,postgres,httpd --clients 4 --routes symmetric --seconds 330 --flows fallback --only record --seed 38681`, scored by `lab.classifier.budget`. **The cores were 100% busy, so it is no valid run.**

| Told apart, in percent | `httpd` | `postgres` | `radio` | `video` |
|---|---|---|---|---|
| Refracted flows and readers', 524 flows | 99 | 100 | 99 | 99 |
| Refracted and plain flows, 6,298 | 86 | 76 | **90** | **93** |

Against readers, long connections are no worse than page visits only because [those are always told](second-tests.md). Against plain flows they are worse.
For `radio` the strongest features are those of `httpd`: lengths that are [found in the profile](../bugs/open/0009-profiles-can-be-searched.md). For `video` the strongest is how late the relay's timestamps are, which the load may explain.
Most of `radio`'s flows are brief pages, and its streams were not scored apart. `dashboard` was left out, since its readers need more cores.

## Browsers

`./run bench pages --only browsers --held-out --ways lasting direct --links good --users 2 --sites 16 --seed 38651`, once, with 32 loads a row, before every program's pages had one forecast. The cores were 90% busy, and 98% for the direct loads, which flatters the ratio.

| | Median, s | Against direct | MB a page; against direct | Flows |
|---|---|---|---|---|
| Chromium | 2.04 | 1.75 | 6.9; **2.8** | 45 |
| Firefox | 2.65 | 2.41 | 7.7; **3.1** | 55 |

The target was 2.5 times the direct time, at 2 wire bytes. The wire goes to the upload sites, whose visits of 200 to 400 KB are bought to carry requests.

| Chromium in the model, 192 loads | Median, s | MB a page, where direct is 2.2 |
|---|---|---|
| As it is | 2.2 | 5.7 |
| Without `drop` and `dokuwiki` | 2.7 | 4.4 |
| Without any other group of the bed | 2.1 to 2.3 | 5.6 to 6.1 |
| Unused room upward costs 0.7 or 2 s a megabyte more | 2.2; 2.0 | 5.2; 5.3 |
| `--thrift 1.5`; `--thrift 3` | 2.4; 2.8 | 4.5; 3.9 |

So `--thrift 3` meets both limits in the model, at 2.1 times the direct time. It is not the default, since one set of defaults serves every station. The price on room upward gains at no cost in time, but was tried on no other station, and was not kept.

## Light use, again

`./run bench messaging --lasting --users 2 --seconds 420 --seed 38631` gave 30 and 50 MB an hour for the chat, and 16.4 once the browser had settled. Silence cost 5.5 and 7.0, at 0.2 flows a second.

| Miss | Cause | Second attempt, in the model |
|---|---|---|
| Chat, 15 MB an hour | A line takes about four visits of 8 KB: two for it and its answer, and two to hear the other side within 2 s. Chromium's own requests, a minute after its start, are taken for a page | Hearing within 3 s costs 13.8, for 17.6. Not kept: the other side's lines would be later than 2 s |
| Idle, 3 MB an hour and 0.05 flows a second | A stream must learn of its relay's death in 5 s, and no long connection here is light: `radio` alone costs 28 MB an hour, and `dashboard` 111 | Silences of 10 s cost 2.8 MB at 0.1 flows; of 20 s, 1.4 at 0.049. Not kept: both break that promise, and delay pushes as much |
| Download, one flow a second | The largest visits bring 2.4 MB, so 35 Mbit/s take two flows a second at the least | [From 29 to 5 in the lab](own-line.md#winning-the-rate-back) |

The chats' logs said `saving data` though a light decoy served them, since a heavy one was beyond the budget. That is mended.

| `decoy cost` | Says | Measured |
|---|---|---|
| Chat, MB an hour | 18.5 | 16.4, settled |
| Idle | 6.2 | 5.5 and 7.0 |
| A page, wire for each byte | 2.6 | 2.8 and 3.1 |
| Sending 1 MB | **4.5** | 2.2 to 3.7; a mean of 3.0 in ten |

The last is not within a quarter, and was not traced. Its upload is a hundred requests, where the lab's is one.
