# A cheap line: overload without collapse

Subject: Faults and overload

**Problem.** At ten times its users a real shard carried 14% of its peak ([bug 700](../bugs/fixed/0700-small-seats-crowd-out-turns.md)), and in the simulator's crisis half of all lines were late ([bug 3830](../bugs/fixed/3830-chats-on-heavy-decoys-fill-the-backplane.md)).
Every figure here is one run, on eight cores of a very busy 32-core EPYC VM or in virtual time.

## Where the time went

A build that logged each flow's purpose ran `bench surge --users 36 --loads 10 --speed 0.14`. The shard gave no turn at all. It took 34 flows a second and refused 56, and sent 7.6 MB a second of cover. Its 360 users started 165 flows a second:

| Purpose | Flows a second | KB each | Why |
|---|---|---|---|
| To find a first tunnel | 52 | 485 | A third of the users were still refused |
| To find a second, and to probe the first | 53 | 380 | Each refused flow raised a doubt |
| To carry a line or a handshake | 25 | 170 | |
| To listen | 23 | 80 | One refusal made the light decoy seem poor |
| To get unstuck, or to relieve an upload | 7 | 460 | A hello that waited on purpose seemed stuck |
| To acknowledge | 4 | 650 | That went to the decoy with most room |

So it was a congestion collapse: refusals made the load that caused them. The earlier guess, that listening and chats alone fill the shard, was a third of it.
A profile of the shard puts 60% of its time into the kernel, most of it sending. A light visit lasts half a minute and wakes the shard for each record, so it costs 2 to 4 ms, against about 70 for a page.

**The limit.** The chats of ten times the users send 9 lines a second, each of which needs a visit. That is about 15% of the shard, so 85 to 90% of the peak could be had if waiting were free.

**Why the simulator missed it.** `refract-sim`'s pages have no handshakes, and its users few heavy decoys. `bench-design-load --readers` now plays the surge's own users on the lab's profiles, and collapses as the daemons do:

```sh
bench-design-load PROFILE... --readers --patience 120 --slowness 7 --wake-us 20 \
  --taps 2 --groups 1 --relays 1 --tap-flows 50000 --users 360 --seconds 200
```

## What was built

The [design](../../docs/design/overload.md#what-waiting-costs) has the rules. On the real shard at `--speed 0.14`, in order:

| Added | Flows a second that users with a tunnel start | Their MB a second |
|---|---|---|
| Nothing | 114 | 33 |
| Small seats keep to light visits; a refusal starts no search | 77 | 7, most of it before a new user had heard of its seat |
| The greeting names the seat; a waiting page stays away, and takes no step after its document | 38 | 1.5 |

That shard still had no time for turns. But on that day 50 users got only 0.75 pages a second from it, so 360 were far more than ten times what filled it. At `--speed 0.25` it had the peak of the earlier runs, and a last rule was added: on a small seat no visit is started just to hear an echo sooner.

| `--speed 0.25`, seed 38271, 190 s | Pages a second | Of the peak, 3.54 | Given up after 120 s | Lines within 5 s | Tunnels |
|---|---|---|---|---|---|
| d3cbd2e1 | 1.65 | 47% | 212 | 100% | 390 |
| Now | **2.65** | **75%** | 53 | 100% | 360 |
| Now, on seed 63207 | 2.63 | 74% | 50 | 99.4% | 360 |

The peak is the new code's at 72 users, on the first seed. On the second, 108 users got 2.5 pages a second in a run of 70 s, so the higher figure is used for both. Of the 62 flows a second, 29 are now the turns', 18 carry lines and new streams, 7 are waiting pages' handshakes, and 7 ask, listen and acknowledge.
**The aim of 90% is missed.** What stands in the way is those 32 light flows, about a quarter of the shard. A line of 200 bytes often needs two of the lab's lightest visits. The handshakes keep browsers and servers from giving up, and a user must be heard once a minute to keep its place.

## The crisis

With [light decoys](../bugs/fixed/3830-chats-on-heavy-decoys-fill-the-backplane.md) alone, admission was the bottleneck. The first users' pages filled the link for 8 s. After that, whenever the queue fell below 40 ms, 1,400 tries a second came in at once, by visits of 120 KB on average, and each started a page's flow before it heard of its seat. The last user got in after 40 s.

| `refract-sim`, lines within 5 s; pages a second | One shard, 800 users, seed 1 | Four shards, 2,000 users |
|---|---|---|
| Before | | 54%; 0.3 |
| Light decoys alone | 96.4%; 3.9 | 93.7%; 4.0, on seed 1 |
| And light openers, sooner cuts, and small seats kept to light visits | **89.2%; 0.6** | |
| All | 100%; 6.5 | **100%; 16.8**, on seed 7 |

At the full size of 6,700 online, on seed 11, **100% of 34,617 lines** came within 5 s, with 42 pages a second, no failed page and no violation. On the merged code, without the sooner cut, seed 80317 gave 99.98% of 34,667 lines and 46 pages a second.

The third row lost because users now got in by a decoy of 42 KB, which counts as light, and never tried the one of 18 KB whose visits last. So a small seat tries any light decoy that is a third lighter than all that work.

## Each rule left out

| Without | Where | With it | Without it |
|---|---|---|---|
| Staying away | The real shard | 2.65 pages a second; 5 listening flows | 2.32; 12 |
| | `--readers` | 2.5 | **2.7** |
| The wait after a refusal | `--readers` | 2.5; 364 tunnels | 2.6; 476 |
| Light openers; sooner cuts | The crisis of 800 | 100%; 6.5 | 100%; 6.4, and 100%; 6.5 |
| Both of those | The crisis of 2,000 | 100%; 16.8; 1,873 refused | 99.4%; 13.4; 5,679 |

The simulator's figures with the rule are from builds that differ a little: one lacked the rule about echoes, and one had more patience. So no single rule here carries the gain, and differences of a tenth are within the noise.
The simulator's shard takes more light flows than a real one of the same peak, so staying away was judged on the real one. It is the rule to reconsider first, since it delays the news of a relay's death.

## What lost, or was not built

- **Sooner cuts** ([patch](../prototypes/turns-cut-sooner.patch)): at twice a limit, turns were cut after 1 s, and faster. The figures above include it. But it cuts too deep, and seats grow back slowly. With 16 users on 16 Mbit/s, eight seeds loaded 41 pages with it and 72 without, where 0.6.0 loaded 62. `Overload.OnAFullBackplane*` caught that, and it was removed. The crisis of 2,000 on seed 7 then gave 100% and 19.4 pages a second. The full size and the real shard were not run again.
- **More patience in a turn,** four times as much: 2.53 pages a second in the simulator, against 2.51 for a slightly earlier build.
- **To refuse a page whose wait is long** would cost no flow, but breaks the promise that none is refused for the line's length.
- **To keep the document from the browser** until the turn would stop the page's further handshakes, but the user could not read it meanwhile.
- **A longer greeting** would have needed a new version. Its record is padded with zeros, which older clients skip. A tap could forge that byte, but the client then asks for a turn, and the relay's answer puts it right.

## A crash at peak

`bench peak --users 150 --rate 8 --speed 0.35 --faults kill --seconds 25 --seed 63201`, with two rounds of the new code and one of the old:

| | Median page around it, to calm | Loaded from 10 s on, to those wanted | Chats told within 5 s | Flows left plain |
|---|---|---|---|---|
| d3cbd2e1 | 1.69 | 121% | 10 of 10 | 0.8% |
| Now | 1.73 | 119% | 21 of 21 | 4.5% |

The new code's rounds lost 27 pages each and the old one's 12, so their survivors were fuller. Whether that explains the plain flows was not measured.

## Mixed with 0.6.0, at six times the users

`bench surge --users 36 --loads 6 --speed 0.25 --seconds 70 --patience 60 --seed 51177` ran on the merged code, three labs side by side on ten cores each. The point was that each pair works at all, and each did.

| Clients; relay | Pages a second | Lines within 5 s |
|---|---|---|
| 0.6.0; 0.6.0 | 5.3 | 98.9% |
| New; 0.6.0 | 4.0 | 100% |
| 0.6.0; new, twice | 1.4; 4.1 | 97.9; 98.9% |
| New; new | 2.5 | 99.5% |

**The new relay came out worse here.** The runs are short, begin with all users arriving, and one pair differs from itself threefold, so they settle nothing. But the gain above was measured only at ten times the users, on a slower machine, and before the last changes.
