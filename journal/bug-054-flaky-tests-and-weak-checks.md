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
  The ten million handoffs of `sim` are an option, since a short run would always miss them.
- The heap's test skips under the sanitizer. `./run test` now runs it on the release build.
- `test_takeover`, `test_fallback`, `test_pressure` and `test_stalls` now assert on tells, but for those of the open bugs 25 and 26.
- `test_probes` passed if the classes shared one reaction. Their commonest must now be the same, and Fisher's test must find no difference.
- `test_stalls` excused a turn after a frame that was 16 ms late. It is 32 ms now, half of a relay's 60, and the test says that it skipped if most turns are excused.
- A page that fails before the dip fails the check.
- `./run bench promises --again` runs seven parts with the seeds on which they failed.

Bugs [49](bug-049-a-lost-stream-could-pass.md) and [50](bug-050-flaws-were-allowed.md) have the judges' excuses.

## Open

- `no-answer` excuses a segment after any fault of any relay. The record does not say which relay got it.
- A flow that falls silent in the last 15 s of a run is not convicted, and most lab tests are hardly longer.
- `test_faults` asks only that recovery ends, and it and `test_operations` leave some tells out.
- The check has 12 clients where it had 17, and no user with few decoys in every part.
- Slow readers and the ways for a stream to end are in `test_stream_ends.py`, but not in the check under faults.

**Tests.** `tests/lab/test_excuses.py`. Its `test_a_stall_of_a_relay_that_never_got_the_segment_does_not_excuse_its_silence` is a strict expected failure, for the first of these.
