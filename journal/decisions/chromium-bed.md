# A bed for the Chromium persona

Subject: The classifier

The classifier judges the default persona, on hosts that have room, and can compare two builds.

## The problem

Users get the Chromium persona, but the classifier judged libcurl. The one Chromium figure, 82.6%, came from ten clients on twelve busy cores, with 3 to 4% of frames late.
A trial by a model found three faults in that bed.

- A visitor opened a tab when it had none free. That slowed the other visits, which held their tabs longer. Ten clients on eight cores ended with 900 renderers.
- Nothing checked the hosts' load. The same product scored 79 to 81% with the hosts' cores 52 to 62% busy, and 86% at 80%.
- Real Chromium scored 77% against itself 150 s later, and 84 to 90% against another run. So two runs cannot be compared.

## What was built

- Each browser opens tabs for 14 seconds of its visits beforehand (18 tabs), and starts no spare renderers. It then holds 450 MB and takes a sixth of a core, steadily. The two changes were not measured apart.
- The users and the captures wait until every visitor is under way.
- A run misses if the hosts' cores are over 60% busy. Time that a hypervisor withholds counts as busy.
- Chromium has 24 clients, and the capture's time limit follows from the number of clients.

## Comparing builds

| Option | Verdict |
|---|---|
| Arms drawn by a visit's seed, as in the trial | Kept (`--arms`). The closest pairing, but both designs must be in one build |
| Swapping the daemons in turns | Not built. The arms would meet different moments, and each would have to read the other's state and profiles |
| Two labs at once, with one seed, on half of the cores each | Built (`--against`). It works for any change, even of the profile's format |

`--against` has run only at a toy size, on four shared cores. How far two equal builds differ under it is not measured.
The trial's quick bed, whose proxies start visits at Poisson times with no users, needs a hook in the client and was not adopted.

## The baseline

The programs of 5b999a08, with the plain relay, on a quiet 32-core EPYC VM: 24 clients, 420 s, seed 529114.

| | |
|---|---|
| Accuracy | **77.2%** (75.8 to 78.5), on 3,708 test flows after 7,306 for training |
| By decoy | `feed` 86.9, `news` 80.1, `files` 74.1, `app` 73.9, `photos` 71.1 |
| Caught at 0.1% false alarms; 20 flows pooled | 7.2%; 100% |
| Controls | Ordinary against ordinary 51.5%; planted flaws 85 to 100% |
| Hosts busy; frames late | 42%; 0.88% on the internet's links and 0.03% on the backplane |
| Median page; flows for each recording | 3.9 s; 3.6 |

The fall from 82.6% is the bed's, and no gain of the product's. No single feature scores over 67%. The strongest are the client's pauses on `feed`, its early gaps, and the server's first echo.

Recording took 14 minutes, and scoring 4. That is a third of full size. At these rates `files`, the rarest decoy, has its 1,000 test flows after about 1,500 s, within the limit of 1,809 s.
A run of full size has not been made. The links, at 0.88% of the 1% allowed, have less room than the hosts.

## What failed

An earlier attempt, for 800 s with seed 418377, ended while it recorded profiles: a visitor exited with status 1 after it had begun its visits, and its message was not kept.
The visitor's plan had no overlong line, and a browser's memory does not grow, so the cause is unknown.
The run above was set to go on without a visitor that failed, and to keep Chromium's messages. None failed.
