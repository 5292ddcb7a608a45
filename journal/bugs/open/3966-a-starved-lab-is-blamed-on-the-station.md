# Bug 3966: in a starved lab, the promise check counts what the fault model allows (open)

**Found by** the promise check, in `lasting` 910039, on four cores of a machine that was busy with builds. Relays took up to 5 s to start, so crashes that should have come alone overlapped.

| Cases | What happened |
|---|---|
| 105 `died_without_cause` | One crash came while a second relay was down and the third had run for only 3 s. No successor claimed these flows within 3.6 s, so their clients were reset. That is the clause `no-successor`, which the judge grants only where a tap was away or parted from the owner |
| 1 `broken_fallback` | The recorded visitor closed after 0.57 s by the clock, whatever had come. The decoy took 0.35 s to answer, so the client had left. The judge wants an answer on every plain flow |

The first is a real limit too: a station whose relays are all down or too busy for 3.6 s loses its open flows, and a censor sees that.

**Not changed.** The judge was left as it is.

**Test.** `test_a_flow_that_no_relay_was_there_to_finish_died_with_a_cause`, expected to fail. The second case has none.
