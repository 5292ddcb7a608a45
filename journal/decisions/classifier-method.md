# The classifier's bed, controls and probes

Subject: The classifier

[classifier.md](../../docs/design/classifier.md) has the commands and the pass mark. These are the details and their reasons, as of 0.5.0.

## The load

| Option | Effect |
|---|---|
| `--flows fallback` | Judges flows that stay plain. Tap daemons are paused for 40% of the time, to make many |
| `--flows orphaned` | Judges flows whose relay was killed. One dies every 5 s; ordinary flows are sampled with the same bias towards long ones |
| `--flows-per-recording N` | Gives the station so few recordings that N flows or more are played for each. The default, 3, is a full pool at full size. Every run reports the number that it reached, for each decoy |
| `--first-minute` | Installs every client anew each 95 s, and judges the flows that start in its first 60 s |
| `--persona chromium` | The Chromium persona against real headless Chromium |
| `--decoys wiki` | The sixth decoy, after nothing but `profile learn` |
| `--arms N` | Scores N designs apart in one run. An experimental build picks each flow's by its visit's seed, from bit 20 up |
| `--turn=FLAGS`, repeated | Scores settings of the client apart in one run, and gives each one's median page. Each client has each for one turn |
| `--first-client N`, `--with DIR...` | Records a share of the clients; scores it together with other machines' shares |
| `--no-jitter`, `--routes`, `--clients`, `--seconds`, `--client-flags` | Another lab, or a shorter capture |
| `--profiles DIR` | Takes the profiles that an earlier run left in its `profiles/`, and records none |
| `--out DIR`, `--only record\|score`, `--keep-capture` | Where results go (`build/classifier`), and which half to do |

Twelve clients need eight cores, 4 GB of disk for the profiles' captures and with `--keep-capture` 1 GB a minute for their own. From eight cores up, the link simulators, the relays and the other hosts each get their own.
The machine must be quiet: the classifier sees 15 µs. A run misses if the links deliver over 1% of frames more than 0.5 ms late. Each client runs two browsing users, a chat and an upload of 1 MB every 30 s, a quarter play video, and all
make 1.25 ordinary visits a second.

## Features and splits

| Family | What it sees, for each side |
|---|---|
| `header` | TTL, TOS, flow label, IP ID steps, options, flags; ACKs, clocks and window edges that step back |
| `transport` | Window growth, ACK and PSH habits, segments against records, bursts, flight size by round, loss recovery, the close |
| `timing` | Each reaction against the handshake's round trip, before and after the first request; gaps; the TCP clock against the censor's |
| `records`, `order` | TLS record lengths, turns, volume, bit bias of the ciphertext; both sides' packets and records in order |
| `hello`, `randomness` | The hello's layout and ticket age; its random bytes, with tests for curve points and for Elligator's subgroup |
| `repetition` | Runs of lengths and gaps that recur in other flows, and the distance to the nearest flow of each class |
| `search` | Runs of lengths that are among 15,000 visits which the censor draws from the public profile. The figures in [classifier-runs.md](../runs/classifier-runs.md) were taken without it |

- **Profiles.** Each run first records up to 280 s of ordinary visits in an earlier lab with another seed, so with other links, routes and visits. That lab is in service: it has as many users, on the same cores.
  A profile holds its machines' load, and one from an idle lab scores much higher.
  As with the shipped defaults, each decoy's listed profile has 64 of those visits, and the rest are learned in batches of 128, which `decoy add-batch` sends to the running relays. The lab's visitors stand in for the crawler of `decoy record`.
  No batch is added during the capture, which lasts about one round, so no recorded visit is ever scored. `--quick` takes the lab's usual profiles, and has no pool.
- **Balance.** Each client gives equally many flows of both classes to each decoy. So every decoy, route kind and address family is
  balanced too, and a client's link says nothing about the class.
- **Splits.** Whole clients go to training (60%), validation (10%) or test (30%). Repetition features take labels only from training
  clients outside a flow's own fold.
- **Models.** Boosted trees (one model, and one for each decoy), a random forest, logistic regression, and their average. The best on
  validation scores the test split once. Intervals are Wilson's, at 95%.
- **Pass mark.** At most 52% on 10,000 test flows or more, with 1,000 for each decoy. A single decoy, route kind or family misses if
  it is significantly above 52%, at 5% over all groups.
- **Beyond one flow.** The benchmark also reports the mean verdict on 20 flows of one client, and a classifier that sees only the
  start times and decoys of all of a user's flows in 30 s. P5 does not cover these.

- **Several machines.** Each is a share of the lab, with the same seed, some of the clients and its own earlier lab, which records in proportion to its clients. So a recording is played as often as on one machine.
  Before scoring, each machine's server times are moved to a common median, without labels, so that their different speeds hide nothing.
  The models are told the machine, and a linear one is also fitted to each. A tell of one machine alone still has only its share of the flows to be learned from.

### The budget

`--budget` makes four classes of flow in one run. Taps are deaf for 40% of the time, which leaves many of the proxy's flows plain. And beside each proxy, libcurl *echoes* its start times and decoys 42 s later.
Scores are cross-validated by client. d² comes from the AUC and roughly adds up over independent causes; 52% is 0.01.

| Source | Tells | From |
|---|---|---|
| Schedule | Echoed flows | Ordinary ones |
| Client, with the script's part that it plays | Plain flows | Echoed ones |
| Relay, with the script's part that it plays | Refracted flows | Plain ones |
| Script | Refracted flows, by record lengths and their repetition alone | Ordinary ones |

### Controls

Every full run repeats the whole pipeline on ordinary flows alone. Unchanged, they must score 50% within three standard errors. Then a
flaw is planted in half of them, in the parsed capture and after the first request, and must score 75% or more.

| Flaw | What is changed |
|---|---|
| TTL change | The server's TTL rises by one |
| IP ID jump | The server's IDs jump once. IPv6 has none, so a quarter of the flows cannot show it |
| Missing ticket | One ticket is cut from the stream, with no gap in sequence numbers |
| 1 ms of delay | Each reaction of the server comes 1 ms later, and so does all that it causes |
| Cover off | Record lengths become those of HTTPS carried inside the flow |

`./run test` has a small version (`tests/lab/test_classifier.py`). It fails on any fixed tell: a header, hello or record feature on
which ordinary flows take at most three values, and most refracted flows take another. It also scores its few dozen test flows against 52%, which is marked as expected to fail.

### Published classifiers

Each run also scores the same flows with classifiers like those that published systems were judged by. They see far less than ours, and are there only for comparison.
Their features follow second-hand summaries of the papers, so they approximate the originals. `python3 -m lab.classifier.published DIR` runs them alone.

| Row | Features | Like that of |
|---|---|---|
| Forest, connection statistics | Counts, windows, flight and round trips of each side, as `tcptrace` gives | Balboa |
| Boosted trees, summary statistics | Packets' sizes, gaps and bursts | Protozoa |
| Boosted trees, length histograms | Packets' sizes, in bins of 5 bytes | Barradas and others, 2018 |
| Boosted trees, first 30 sizes | With their directions | Wails and others, 2024, without their neural network |
| One threshold on a latency | The first answer, the median ACK, or the duration | Slitheen |

## Offline designs

Quick comparisons cross-validate. Under about 1,000 flows a side they score a few points too high. Recording 4,200 visits takes 3 minutes on two cores, and 6 GB.

| Design | Its visits |
|---|---|
| `real:R` | R other real ones. This is the control, and needs `--flows R` |
| `remix:R` | Remixed from a whole profile of R recordings |
| `starter:R` | A new client's, from that profile's starter |
| `shares:R` | The product's with no unplayed recording: remixed from each of that profile's [shares](../../docs/design/cover.md) in turn |
| `dealt:R` | The product's with a pool: each recording once, and then as `shares` |
| `shares:R:B`, `dealt:R:B` | The same, learned in batches of B recordings |

Each row says how many flows were played for each recording. `--search` adds the `search` family. Once a profile has been learned it is kept, and the captures may be deleted.

## The probes

| Kind | Probes |
|---|---|
| At a quiet connection | Stale ACK, future ACK, SYN or RST in the window, exact RST, old timestamp, early FIN; data again, out of order, in IP fragments, beyond the window or without ACK |
| At the TLS layer | A flipped bit, a record in pieces; a forged, empty or overlong record; one late ChangeCipherSpec, or many; a plain alert |
| In the handshake | A flipped bit in the session id, the hello, the Finished or the first request; an altered copy just ahead of the last two; the client's bytes on a second connection, at the same time or later. Here any tagged flow counts as refracted |
| With data in flight | Dropped ACKs, a dropped segment, a delayed segment, a zero window, a smaller path MTU |
| Silence, for 85 s | The client's close is withheld; a request's body stops |
| None | Holes in the server's first 100 segments, with 0.3% loss and 1% reordering between taps and decoys |

After most, a keep-alive shows whether the connection has survived. Two classes differ if they share no reaction, or if Fisher's test
on any one reaction gives less than 0.0001. Reactions are compared by kind and order, and those to silence by their time too, to 5 s.
Reactions to records, silence and an altered hello or session id depend on the server's program, and are compared decoy by decoy.
