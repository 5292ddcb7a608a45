# Bug 54: tests that could fail by chance, and checks that could not fail

**Found** by a reviewer (a model) that read the project's history, and ran nothing.

## Tests that could fail now and then

None of them failed in the reruns, which were on 32 cores at a load of 70 to 90. So each cause is argued, and not observed.

| Test | Cause | What was done |
|---|---|---|
| `test_probes` | Probes were drawn at random for a fixed time, so a slow machine compared too few. | They go on until each has met 8 flows of either class, or 5 for handshakes. All are compared now, and not half. |
| `test_visits_played` | The rarest decoy had 2,300 visits, so chance added about 0.02 to a distance that may be 0.05. | Three times the visits, and the same limit. The largest distance is 0.024. |
| Firefox's control in `test_proxy` | It had to leak within 8 s. | It runs first, until it leaks. The real set-up is watched for 8 s and twice that time. |
| `test_operations` | The first stream after a relay's restart was lost. | Bug 20's fix. The retry is gone. |
| `test_pressure` | A starting client opens two tunnels. | Nothing: with room for one it gets one, since a relay counts those that it has promised. |
| `test_networks` | Each cold start must beat the proxy's 10 s. | Nothing: that is the product's promise, and they took 1.0 to 1.8 s. |
| `test_stalls` | A relay might wait 60 ms for a core. | Nothing: a shard with time to spare has real-time priority. |
| `test_faults`, crashes | Bug 24, if it also strikes after a crash. | Nothing. It stays strict. |

## Checks that could not fail

- The benchmarks `sim`, `tap`, `tags`, `tcp` and `rules` exited 0 whatever they found, and `promises` and `spread` did on a missed target. All exit 1 now.
  A short run of `sim` needs `--handoffs`.
- The heap's test skips under the sanitizer. `./run test` now runs it on the release build.
- `test_takeover`, `test_fallback`, `test_pressure` and `test_stalls` now assert on tells, but for those of the open bugs 25 and 26.
- `test_probes` passed if the classes shared one reaction. Their commonest must now be the same, and Fisher's test must find no difference.
- `test_stalls` excused a turn after a frame that was 16 ms late. It is 32 ms now, half of a relay's 60, and the test says that it skipped if most turns are excused.
- A page that fails before the dip fails the check.
- `./run bench promises --again` runs eight parts with the seeds on which they failed.

Bugs [49](0049-a-lost-stream-could-pass.md) and [50](0050-flaws-were-allowed.md) have the judges' excuses.

## Checks that the fixes of other bugs had weakened

A second reviewer (a model) read every changed test and judge, and found these. All are strict again but for what is under "Still weakened".

| What could pass | Now |
|---|---|
| The simulator moved all routes off a link with no carrier, and so avoided a known leak. | They stay half the time. The decoy is heard on 9 of 94,542 handoffs, in 5 of 250 runs of `--faults unplug-tap,reroute`: bug 32, an expected failure. |
| A tap that was never ready again: runs ended before the limit. | A run goes on until every tap is ready. The limit is 60 s beside a ready tap, and else 300 s. |
| A gap at a brief loss of carrier. | Half the losses in the part `links` are under 1 s again. Seed 648225 then had a gap in 2,124 handoffs: the rest of bug 81, an expected failure. |
| Silence after a gate had lost its link, and a reset in the first second. | The lab wants a reset. The simulator excuses no stall, and nothing in that second. About one in five such flows stalls; the one traced had nothing to send, and so drew no reset. Bug 11, an expected failure. |
| A stall of a flow that every node had lost. | Convicted, unless it met a tap that was not ready. With one tap, wipes, kills and pauses, 180 of 8,550 handoffs stall so: bug 3, an expected failure. |
| In the model, a leak after taps had only a successor's notice. | `-DANY_NOTICE` finds it: bug 13, an expected failure. |
| Any bytes at a decoy, once one packet had crossed a wiped tap. | Only the bytes that crossed it. |
| Any drop at a tap that was not ready. | Of untagged flows, only a decoy's packet whose SYN-ACK it has not seen. |
| A second dial with no fault, and a stream whose relay had failed before it opened. | Both are convicted. |
| The death of any flow of a relay that was parted from a tap for 3.6 s. | 4.2 s, and its client must have crossed that tap. |
| A reset that only answered the FIN of a client that had given up, under `gate-unreachable`. | It must come before that. So the part `links` can now fail on bug 11, as the simulator does. |
| A segment that drew nothing, after a fault of any relay. | The record has the relay that the tap sent it to, and only that one's fault excuses it. |
| A fault that cuts only slow readers, or streams that end by a close or a reset. | The part `ends` has those. The other parts keep their workloads, so that their seeds mean the same. |
| `bench sim` with one handoff, and with fewer long faults than before. | It wants two million, and also runs the former 13 kinds alone. |

### Still weakened

- The model assumes `WATCH_SPREAD`, and that a wiped tap passes nothing ([verification](../../../docs/design/verification.md#the-model)). A flaw in a handoff through a tap that is catching up can pass it.
- The simulator's losses of carrier last 3 to 12 s, so a gap at a brief one can pass there. Only the part `links` has those.
- The simulator counts a fault that it skipped because another was under way, so its count of faults is too high.
- Under faults a stream may be dialled twice, and until it has brought a byte the failure of any relay that dialled excuses it. A needless move can pass.
- `bench sim` wants two million handoffs, where it once wanted ten.

## The end of a run, and narrow users

- A flow that fell silent in the last 15 s of a record was not convicted, and most lab tests were hardly longer. A judge cannot mend that, since a visit may pause for 12 s. So every record with a fault now goes on for 16 s after its load.
  At first those seconds did not count, since the judge took the last packet for the record's end. The checker now writes down when it stopped.
- Every part has a thirteenth user again, who passes a gate to one decoy only. The check had 17 clients at first.
- `test_changes.py` shared a lab that two of its tests left unready. Each has its own.
- `test_faults` still asks only that recovery ends, and it and `test_operations` leave out the tells that open bugs cause.

**One more, which failed a run of `.ci/run`.** `test_a_later_survey_changes_only_what_has_changed` reloaded nginx and surveyed at once. The old workers close their idle connections a
tenth of a second later, and a site whose check met that was unlisted: 8 of 24 checks failed so when aimed at a reload. The test now waits for the old workers to go.
A real site that reloads during its check is likewise unlisted until the next survey.

**Tests.** `tests/lab/test_excuses.py`, and the first test of `tests/lab/test_faults.py`.
