# Late handoffs, room elsewhere, and a crash at peak

Subject: Faults and overload

**Problem.** Clients no longer take [plain flows](plain-by-chance.md) for overload, so whatever fills must show in the seats. And in a run on 64 machines, a relay whose host withheld its time kept 270 users in line while its neighbours had none.

`./run bench peak` was written for this: three real relays, real client cores as Chromium, and users who reload a failed page. Unless stated, each figure is one run with 48 users and 3 pages a second, seed 3611, on three cores of a busy machine.

## Late handoffs are pressure

A lost race counts only if the watch took 2 ms longer than a calm one, and only beyond the share that is also lost at a light load. Otherwise a near decoy, a jittery backplane or a client could make a shard ration for good.

| A full backplane that ignores priority | Before: plain; pages a second; p99 | After |
|---|---|---|
| Simulator, 3 relays, 40 users | 36%; 8.2; 19 s | 18%; 8.9; 13 s, with the first form |
| 120 users | 46%; 10.4; 45 s | 21%; 9.6; 28 s |
| 120 users, 60 relays | 66%; 6.2; 53 s | 54%; 6.9; 50 s |
| Real daemons, `--backplane 8 --no-priority` | 76% plain; 9 of 61 pages | 58%; 14 of 61 |

The first form counted nothing until it had learned the usual share. A shard that started in an overload took that for usual, and stayed at 44%.
**The last two rows still collapse.** The guess, not traced, is that shards with few flows each see too few races, and that small seats alone fill such a link (bugs 680 and 700).

## Room elsewhere

| `--faults stall`: one relay is stopped for 12 ms in every 20 | Pages loaded again | Loaded after 10 s, of 107 wanted | Their p99 |
|---|---|---|---|
| Before | 27 | 87 | Over a minute |
| Taps tell of room, and the end of the line is sent away, a few at a time | 8 | 101 | 70 s |
| **A user with no turn is sent away when it opens a stream** | 0 | 112 | 10 s |

The second row moved only users whose pages were already stuck. The third moves them before that, needs no pace, and was less code. The five pages that were in line when the stall began still waited for up to 58 s.
A shard cannot know of room by itself, and without that a move only loses a user's place. So that takes a message.

## A crash at peak

With `--full 0.6` the two survivors are 90% full. A dead relay's flows, which successors finish, first started the rationing with two or three seats. They no longer count against `max_flows`; that was not measured alone.

Then the **collapse near `max_flows`** showed, which a tester (a model) had seen once. Each user in line holds two or three listening flows. With 19 in line and a limit of 61, those were the whole pressure, so the seats fell to one, and the line grew.
Two flows of each user in line now count as spare ones.

| `--full 0.6 --faults kill kill --seconds 40` | Loaded after 10 s, of 165 wanted | A lost page, from the crash | p99 around it, to calm | Plain |
|---|---|---|---|---|
| The line's flows count | 72 | Over a minute | Over a minute | 19% |
| **They do not** | 161 | 21 s | 33 s to 13 | 5% |

With 30 s of load, runs gave 112 of 117 and 15 s before all of these changes, and 87 of 117 and 24 s with all but the last. So at this size one run says little.

Both builds also ran side by side on a quiet 32-core VM, before that last change: `--rate 12 --users 240 --full 0.6 --faults kill stall --seconds 25 --seed 36018`.

| | Before | After |
|---|---|---|
| Kill: median and p99 around it, to calm | 2.5; 2.5 | 1.7; 1.8 |
| A lost page, from the crash | 18 s | 13 s |
| Loaded after 10 s | 88% | 84% |
| Stall: pages loaded again | 76 | 27 |
| Loaded after 10 s | 69% | 66% |

So 90% within 10 s is missed there, and a stall is not cured where the other relays are nearly full too.

**Not tried:** bugs 762, 680, 1900 and 2003, and three and ten times the capacity on real daemons.
