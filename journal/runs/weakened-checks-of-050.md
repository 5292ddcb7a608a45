# What 0.5.0 had weakened, and what became of it

Subject: Testing

After 0.5.0, a model read its history for limits that had been written down in place of a fix, and for checks that had been eased. Another listed where the documents contradict each other or the code.

## Limits that were written down after a failing run

| | What | Outcome |
|---|---|---|
| A1 | A fenced tap broke P3 and P4 by design | [Leases and fences are gone](../decisions/no-leases.md) |
| A2 | Leases let the decoy be heard in two ways | Bugs 651 and 652, which went with them |
| A3 | A crowded relay lost streams, and "everyone's messages pass" was dropped | Bug 820, fixed. Bug 1545 is another such case |
| A4 | A paused program on Windows loses its last bytes | Bug 825 |
| A5 | The idle budget fails with visits of over 250 KB | Bug 670. The changelog states the exception |
| A6 | Skipped IP IDs became "some percent" | Bug 21. The figure is 1.2 to 15.1% |
| A7 | A stream may be dialled twice in a crowd | Bugs 170 and 1363 |
| A8 | 0.4.0 was said to miss the time limit at 25 pages a second | It met it at 25.0 on one of six seeds, and the README says so |
| A9 | Seven open bugs were widened | Each keeps its number, and its file tells what is left |
| A10 | Link-local name servers; short handshakes; the time in `costly upload` | Bugs 1543 and 1454. The time was false, and stays out |

## Tests and judges that were eased

| | What | Outcome |
|---|---|---|
| B1 | A lapsed lease excused `unwatched` | That excuse went with the leases |
| B2 | Hung plain flows of bugs 14 and 407 cannot fail the lab's test | Stays, since one run in ten meets them. Each bug has a strict unit test |
| B3 | The fleet's test leaves out bug 3's stalls | Stays while that bug is open. The filter had a second check |
| B4 | The seats' benchmark lowered its base load | It now goes up to 28 times that load, which is the old 700 users or more |
| B5 | A check of a surge's spread moved inside an expected failure | It is strict again |
| B6 | The simulator excuses a second dial after a refusal | Stays: it was [traced](../decisions/seats.md) and checked, and no byte goes twice |
| B7 | Two tests of the client allowed more, with no reason | Both have their old limits again |
| B8 | A stream that never ends passed a test of `no room` | Streams of 30 and 75 KB must arrive whole. One of 300 KB does not, which is bug 1521. The user who cancels stays |
| B9 | Tests of the client left the default cookies and budget | Unchanged. By reading, the sites with no cookie are in tests of having no room upward, and other tests cover the default budget |
| B10 | Two tests of admission were deleted | They were back before the release, one as bug 762's |
| B11 | A reader that never reads need not get its error unread | Stays: a reset must follow the bytes before it |
| B12 | Three benchmarks became easier | Each says so. The default persona [has a new score](../../docs/results.md#the-classifier) |
| B13 | Tests were deleted or eased | Each was replaced, or strict again, before the release |

## Checks that could not fail

| | What | Outcome |
|---|---|---|
| C1 | The benchmark of safeguards could not finish | Mended, and `test_rules.py` looks for each safeguard's text |
| C2 | The simulator only counted flows that got no page at a fence | Fences are gone |
| C3 | Expected failures that are not strict | See [below](#expected-failures-that-are-not-strict) |
| C4 | The design load's test set no limit on some failures | Newcomers may not fail, and pages under way only with a lost tunnel. Four planted faults fail it |
| C5 | Bug 335's test never checked that its fault was met | `Staged.ASuccessorLeavesNoGap*` sweeps the fault, and fails unless it was met |
| C6 | `--again` lacked three failing seeds | It has them |
| C7 | One failing check contented `KNOWN_BUG`, and two benchmarks ignored failed pages | `KNOWN_BUG_IN_EACH` needs every check to fail, and both benchmarks now fail. Bug 680 cannot use it, since unrelated changes move which of its checks hold |
| C8 | An unfinished search passed a test of the model | A search must be complete. The model of leases is gone |

## Risks to CI

| | What | Outcome |
|---|---|---|
| D1 | Nothing installs micromamba | It is [no longer needed](../decisions/portable-client.md#the-compiler). A bare root also lacked `openssl` (bug 1920) |
| D2 | Linux 6.18 will leave the backports | The next series is then taken, from the machine's own mirror |
| D3 | A cold run builds the client for two more systems | Stays, since those packages would otherwise go untested. It runs beside the unit tests |
| D4 | A test of streams' ends failed once under Wine | It now prints each story and what differed. The cause is still only likely bug 825 |
| D5 | Lab tests failed when links stood still for 1 s | **Stays.** Such a standstill is a real cut, and to excuse it would hide real tells. A failure's summary shows it. The two old causes cannot be proved, as those runs kept nothing |
| D6 | Tests needed BBR, a TUN device or killable sockets | Without one they are skipped, and say why |
| D7 | Tests on fixed seeds passed by luck | The test with the limit of 25 flows now runs 12 seeds. No other was looked at |

## Failures with no number, and code for old programs

| | What | Outcome |
|---|---|---|
| E1 | Five violations in the simulator | Bugs 1420 to 1422 |
| E2 | A lost stream, an unanswered flow, an odd window and a lost ordinary packet | Bugs 1365, 1430, 1426 and 1427. [promises.md](../../docs/results.md#the-promise-check) has all three seeds |
| E3 | A gap, and two packets of a deposed relay | The gap is likely bug 1427. The packets are bug 1429, which did not repeat |
| E4 | Odd packets under drifting clocks | Bug 1423 |
| E5 | Late handoffs after an outage, and other oddities of a tester's record | Bugs 1433 and, by reading, 407. The wait of 66 s fits bug 1523, and the ten failed runs of `relay swap` bug 1155. Neither is proved |
| E6 | A lost tap's group got few pages | Bug 1432 |
| E7 | Profiles keep newer fields in notes | Stays for versions 5 and 6: ids and opt-outs are hashes of that layout |
| E8 | `REFRACT_PUBLIC_ADDRESSES`, and an allowance for surveys of 0.3.0 | The first stays, as 0.5.0's guide offers it. Of the second, only what reads a stored folder of 0.3.0 is left |

## Contradictions

| | What | Settled |
|---|---|---|
| M1 | Do streams outlive a failed tap? | They now do, for 15 minutes (bug 920) |
| M2 | The README admitted only long waits under P2 | It admits lost streams too |
| M3 | Does `./run test` install all that it needs? | It now does: see D1 |
| M4 | The browser's profile kept a history | It now lies in memory |
| M5 | Is a user refused only if no chat fits? | Also at a relay's other limits, as overload.md now says |
| M6 | The client ignored `streams_per_tunnel` | The relay now tells it |
| M7 | Does a tap that is written by hand serve at once? | No longer: `refractctl` writes `source_filter = false` for one that is not yet in service |
| M8 | How late may a hello be? | 10 s at most, 6 s at the usual load, and 80 ms in a flood, which is bug 39 |
| M9 | Which kernels does the relay imitate? | Four, as tcp.md now says |
| M10 | Is a dead relay a reset within 5 s? | That is the promise. Each known later one has a bug: 72, 277, 1107 and 1229 |
| M11 | Does a stuck stream block others? | It stops none. That several slow one is bug 68 |
| M12 | Did `fence` excuse? | It is gone |
| M13 | The whole device on ARM and Windows | The ARM archive now has its script, services and page. Windows never had it, and devices.md says so |
| M14 | The guide's captured persona could not survey | It can (bug 1546) |
| M15 | Does full memory refuse every flow? | Only if flows hold a tenth of it, since only they can free it. relay.md says so |
| M16 | 4.5 cores for a tap, or 11 to 15? | The second adds 7 for refracted flows. fleet.md had lost that sum |
| M17 | Two alerts misdescribed a dead tap and a full relay | Both were reworded |
| M18 | What does a flow cost its decoy? | A plain one costs the whole visit, as comparison.md now says |
| M19 | Is every figure the lab's? | No, and lab.md no longer says so |
| M20 | Is 0.5.0 released? | Yes |

## Expected failures that are not strict

A strict mark fails CI whenever its bug does not show. These stay as they are, since theirs show only now and then.

| Bug | Why |
|---|---|
| 1 | On busy cores its 75 flows scored 93 to 97%. At the published 68%, so few would fail to show it in about one run of five |
| 14, 407 | The cut must fall into a handshake. Both have strict unit tests |
| 34 | It shows only on slower machines |
| 38 | The lab's test has never shown it. A unit test does, and is strict |
| 152 | It depends on the visits that are drawn. It showed in two runs of two, too few to rely on |
| 540 | Only some of the simulator's runs meet it |
| 825 | It takes a size within 2 KB of the kernel's window: 3 of 48 did |
| 13, 1422, 1428, 1763 | Any change of timing moves a seed off its fault |
| 1881 | The kernel's own tuning often makes the room |
