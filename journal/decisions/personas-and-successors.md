# Why Chromium, a lone decoy and killed relays scored higher

Subject: The classifier

With libcurl the classifier scored 74%. The default persona scored 86%, a lone decoy 98% and killed relays' flows 81%. [classifier-runs.md](../runs/classifier-runs.md#other-conditions) has the present figures.
Unless it says otherwise, a figure here is from one 8-core AMD EPYC virtual machine, cross-validated by client as in [signal-by-source.md](signal-by-source.md).

## The profile came from another world

The first guess was some habit of Chromium's that the client lacks. The strongest features were instead plain gaps, and the client played them exactly as they had been recorded.

| Median time from the last acknowledgement to the close | Recorded | Played | Ordinary, in the run |
|---|---|---|---|
| `files` | 1.5 ms | 1.3 ms | 2.9 ms |
| `news` | 1.5 ms | 1.7 ms | 3.7 ms |

Profiles came from a lab with no users, in which Chromium had eight cores. They were played where six browsers shared three with the decoys and the proxies. Likewise the lone decoy had been recorded without the proxy's handshakes.
An operator captures a site that has its visitors, so the benchmark now records in an earlier lab that is in service, with another seed. **That changes the bed and not the product**: a stale profile still shows, as the threat model says.

The first such recordings were slower than the run. They held the browsers' start, and eleven copies of `tcpdump` on the hosts' cores. Both are now kept out.

## Faults of the product that this uncovered

| Seen | Cause | Now |
|---|---|---|
| One `news` draw in six had under seven requests, and others their objects seconds after the document | Chromium can take over 100 ms between the two, which made two scenes | An object opens a scene only after a second |
| Two decoys' hellos left at once, and the client alone scored 85% on them | One SYN-ACK that came again gave a time below zero, so the learner took every other flight for a stall | Only the SYN-ACK that was answered counts |
| `files` closed twice as fast as Chromium | One hello in ten was late, which was the very limit for taking stalls out | The limit is a quarter |
| Profiles learned on one machine put its speed at 29 to 43 µs | A core has two speeds, and a median over 12 ms flips between them | A mean over half a second: 36 to 42 µs |
| One `feed` flow in 30 uploaded after its stream had ended, and no ordinary one | Both sides' pauses are nudged apart | The client passes over such a seed, so draws need no new version |

## Reading late

Chromium's kernel acknowledged ten segments or more at once in 1.7% of its ACKs to `news`, and ours in 0.3%. Linux holds ACKs back while a program does not read, and a browser waits for a core now and then.
No capture shows reads. But a hello is always the same work, so what one took over the median was such a wait, and every profile has those times.

| The client waits so long (dbd8613), one run with 1,800 flows an arm | All features | The client's TCP alone | d² of that |
|---|---|---|---|
| Never | 76.1% | 65.5% | 0.68 |
| At every wake-up for a long record | 78.1% | 66.1% | 0.77 |
| At one in three (kept) | 71.4% | 60.0% | 0.24 |

The third is a constant, fitted on this bed. With a profile from an idle machine the waits are next to nothing.
The wrong guess was that every program is so. libcurl's ACKs had matched, and with these waits told `files` at 68% alone, so only a browser's persona has them.

## Killed relays

One plain tell lay behind the extra points. On every decoy the strongest feature was the spread of the TCP timestamp against the censor's clock, at 69 to 82% alone. A successor drew the phase of that clock anew, so it slipped by up to a millisecond in mid-flow.

| Option | Verdict |
|---|---|
| New fields in the will | Successors of the last release would refuse it. |
| The phase within a millisecond, in the will's start time | A last packet near the edge of its millisecond would put the clock off by a whole one. |
| The start time lies where the timestamp became a multiple of 4 (kept) | It moves by 2 ms at most, which no script minds. The timer wheel's phase comes from the filler key. |

| The clock's drift within a flow, p10 to p90 | Ordinary | Killed |
|---|---|---|
| Before, on `app` | −0.11 to 0.16 ms | −0.29 to 0.36 ms |
| After, in another run, on all decoys | −0.14 to 0.16 ms | −0.17 to 0.16 ms |

## Not mended

Each needs another order of steps, and so a version of the profile that released clients would refuse.

- **Frames on a timer.** Chromium gives back window with the first bytes after 5 s. Draws put those frames wherever their scenes fall, which tells `feed` at about 70% alone.
- **A server's fixed order.** When one request to `app` arrives late, the next one's `WINDOW_UPDATE` waits behind its answer: 0.46 times a flow, against 0.05. A relay could swap them, but its successor could not know.
- **Rare objects.** 750 visits to `news` miss some of its 2,000 objects, which the ordinary flows then have to themselves. A longer capture is the cure.

That HTTP/2 profiles have no resumed visits is no fault. libcurl 7.88 resumes at none of those decoys: 0 of 300 hellos of each class offered a ticket.
