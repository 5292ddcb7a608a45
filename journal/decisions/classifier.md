# The classifier

Subject: The classifier

P5 is only as good as the censor that judges it. The classifier was written without reading the relay's code, before the first
refracted flow existed, and checked against planted flaws first.

## Balance for each client, not only for each decoy

Refracted flows exist only on tapped routes, and a client with a fast link makes more of them. With classes balanced only for each
decoy, a model can score by recognising links, and the figures for each route kind have no 50% baseline. Pairing flows within each
client and decoy removes both. It costs flows: in a 150 s capture with 14,081 refracted IPv4 flows, the scheduler sent 5,684 to `app`
and 1,186 to `news`, while ordinary visits were even, so only about half found a partner.

## Planting flaws in the capture

The other way is a switch in the relay for each flaw. That would put code in the product whose only use is to expose users, and would
need five more captures. Flaws are planted in parsed ordinary flows instead. The risk is a flaw that is easier than the real one, so
the delay moves every packet that it causes, and the missing ticket leaves no gap in the sequence numbers.

On 7,081 ordinary flows from 48 clients: no flaw 51.9% (49.8 to 54.1), TTL 100%, IP ID 86.3% (of 87.5% possible), ticket 100%, delay
99.7%, cover off 100%. A second split of the same flows without a flaw gave 48.9%.

## What made it useful

A model's feature importances name a feature but not a difference. A Kolmogorov-Smirnov distance for each feature and decoy, printed
with both classes' quantiles, does. The first run (97.9%) showed five separate causes at once, among them a relay 0.22 ms late and a
profile recorded on an overloaded machine.

## Wrong guesses

- **More load gives a verdict sooner.** Four users and two ordinary visits a second on each of 48 clients kept 20 cores busy, 7.5 of
  them in the link simulator. A third of the proxy's flows fell back, and the score (98.5%) included the overload: Caddy, held to two threads,
  took 2 s to answer ordinary visitors. It now has eight, the load is
  about half, and the capture longer.
- **Sixteen OpenMP threads are faster than one.** On a quiet machine a model for 7,000 flows took 3.5 s. At a load of 100, one for
  18,758 flows took 390 s, where a round on one thread costs 0.3 s. The models now run side by side, each on one thread.
- **XGBoost is slow because of missing values.** Filling them changed nothing: 0.31 s a round with them, 0.37 s without.

## Probes

A probe injected into a live flow is drowned by the flow's own ACKs. So the censor cuts the client off, acknowledges the server until
it falls quiet, and then sends the probe alone. Most reactions then repeat in 95% of flows or more.

The first run, on 4,854 flows, found two fixed tells that the differential tests had not. The kernel answers an ACK of unsent data
with a challenge ACK (87 of 90), and the relay was silent (172 of 172). After a connection has closed, the kernel answers a keep-alive
with a RST, and the relay was silent again.

## Chromium

A browser context for each visit, with its window, cost 0.7 s of CPU a visit or more, most of it in the renderers of the browser's own
toolbar. Hidden targets that are reused cost about 0.25 s. Loading `about:blank` again gives a target a new opaque origin, and so no
TLS session to resume; keeping the document gives a resumed one.

## With pools

The bed now has the shipped station: a listed profile of 64 visits and batches of 128, all recorded in the earlier lab. A recorder in the judged lab would have had to run 25 times faster than the real one, and would have changed the ordinary traffic's load.
The capture goes straight into tables, since a full one no longer fitted the disk. It ends after 900 s, not 1,200, so that a run should fit 35 minutes.

One run at 96c3313f on a 32-core EPYC, `--seconds 390 --seed 550123`, with 13,728 training and 6,430 test flows. The controls passed. 1.9% of frames were over 0.5 ms late, where 1% may be.

| | All | `app` | `feed` | `files` | `news` | `photos` |
|---|---|---|---|---|---|---|
| Accuracy, % | **72.7** (71.6 to 73.8) | 75.5 | 61.7 | 69.2 | 76.6 | 71.7 |
| Flows for each recording | 4.7 | 8.7 | 3.2 | 0.8 | 9.4 | 1.5 |

**The target of 65% is missed.** The classifiers like the published ones scored 50.8 to 57.2%. No older version has been scored on this bed, and the earlier 74% had no search of the profiles. Recurring lengths no longer lead:

| Strongest features | Alone, % | Cause | State |
|---|---|---|---|
| `photos`: `client.clock_lag_early` | 69 | The queue on the uplink | Gone with [`--most-busy`](busy-link.md), which is off |
| `news`, `feed`: `server.data_after_bare_ack` | 63, 57 | Its median is 0.56 ms against 0.27 on `news`. Not traced | Open. It shows on three cores too |
| `files`, `news`: `client.early_gap[4]` | 58 to 60 | A gap in the handshake is 0.5 ms too long. Not traced | Open |
| `app`: `repetition.client_length_and_gap` | 59 | A call that cancels a stream follows a long pause, and a remix gave it any | Partly mended since |

Overlapping calls now keep their own pauses. Of 1,000 records of a client, 18 are cancellations after over 200 ms in real visits, 9 were in ours, and 18 are. Too few still come within 100 ms: 20, against 33.
Binding a cancelling call to the next one too gave 23, and cost a point by record lengths, so it was dropped. On `news`, a refracted flow has 1.4 bare ACKs of the server that data follows within 1 ms, and a real one 1.7.
So that tell may be a missing ACK, and not a late answer.

Small runs on three cores, cross-validated, where the relays' lateness leads. They show that the options work, and cannot be compared with full runs.

| Options | Flows for each recording | Flows scored | Accuracy |
|---|---|---|---|
| `--first-minute --clients 10` | 2.8 | 1,454 | 71.8%; by record lengths alone 58.1% |
| `--persona chromium --clients 3`, three decoys | 0.9 | 720 | 70.8% |
