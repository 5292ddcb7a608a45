# A check of the tests that changed with the work on stalls

Subject: Testing

A model made this check. It had written none of the changes. It read how existing tests, judges and the simulator's world had changed from d3cbd2e1 to a528c18d.
Tests that were only added were not judged, but for those of the last section. What this check itself changed has had no second reader.

## Eased, and made strict again

| Change | Finding | Now |
|---|---|---|
| The simulator's judge, `may_close_early` | It asked for no close at all. On any tagged flow that was open at any take-back, it excused every record that the client refused, and every bare RST of any relay | A client must have accepted a sound close_notify, which its report of a flow now says. An RST must be the owner's, and follow its FIN. `Outages.ATakeBackExcusesOnly*` has the bounds |
| `Warden.RecallsATapBeforeItsLinkIsTakenBackByHand` | It tried up to 40 seeds until its plant was caught | One seed again, with the cause staged. The tap comes back at once, and also 500 ms after the take-back. In the latter case the plant was caught on 8 of 8 seeds, against 4, and the real hook passed both on all 8 |
| `AdmissionTest`, a shard that is stopped for 80% of the time | Of three refusals, that of a large seat's flow was no longer demanded | Put back, and it failed: [bug 6542](../bugs/fixed/6542-a-stopped-shard-admits-large-seats.md), now fixed |
| `AssessmentTest.ABurstOfRefusalsAtOneDecoy*` | Five bursts must now cause the pause that one had to. Its author said so | The old bound is back as an expected failure: [bug 6541](../bugs/open/6541-a-client-backs-off-after-five-bursts.md) |
| `SecondDial.*` and `AcknowledgedDial.*` moved from port 20 to 443 | The checks are the same, and bug 1363 keeps its expected failure. But a refusal after a pause was no longer tested on other ports | `OnlyDial.ItsRefusalComesAfterAPause` |

My first version demanded the FIN for the client's leaving too. That was wrong: a full window can hold the FIN back behind the close_notify, as it did on 12 flows in 200 runs with wardens. In those runs the final judge's only verdicts are those of bug 6543, below.
It still does not ask whether the tap that was taken back had missed that very flow. So a needless but proper close during a take-back would pass.

## Changed with the rule that they test

| Change | Finding |
|---|---|
| `ServerView` allows for a tap's stall (bug 6222) | The same with no stall. With one it allows more, by just the time for which the last tap stood, and its test has both sides of that bound. The old judge was wrong, since it convicted the decoys' own packets. Accepted |
| Admission at 50% stopped, `ALateShardTakesNoNewUser`, and two tests of seats (bug 5601) | They asserted the bug: that a stall is load. So new users are no longer refused at 50%, nor after one long pause. The rest is kept: no orphan at 50%, no refusal at 10% (now 30%), a dead relay's users greeted, and a refusal when lateness lasts. The expected failure moved to `HandoffTest.AShardThatItsHostStops*`, which runs a whole shard |
| `NoClaimGoesToAGateThatHasMissedAPing` (bug 5602) | Still no claim and the same outcome, and the later time has a bound |
| `expect_udp_checksum` (bug 5600) | As strict: an urgent datagram must have none, and any other a valid one |
| `test_stalls_leave_flows_plain*` has stalls of 200 ms | As strict. It tests the bench's accounts, which need plain flows, and 40 ms no longer leaves enough |

## As strict, or stricter

- Expected failures that became assertions with the same bounds or more: bugs 700, 1404, 3830, 3961, 3981, 5104, 5105, 5403, 5405, 5507, 5602, 6001, 6002, 6091, 6094, 6096 and 6099. Those of 3300, 3962, 6240 and 6320 remain for what is left of each.
- `Fleet.KeepsItsPromisesOnMachinesThatStall` counts the same late watches, refused or rescued.
- Four tests of `refractctl` give `relay remove` its `--force`. None was about that refusal, which has its own test.
- The device's tests expect the new spellings, exactly. The tests of lost races keep their bounds. The third mutant of `bench/rules.py` is the same mutation at the next line. The lab's judges have not changed.

## Do the kept flight's tests fail without it?

Yes. The rules were taken out in two builds, the first two rows in one and the rest in the other.

| Taken out | Tests that failed |
|---|---|
| A watch takes the flight over | Nine of the ten `LateWatch.*` of the tap, native and in the kernel, `Fleet.TheGatesDaemonSendsALateWatch*` and the simulator's `Fleet.FollowsFlowsWhoseFlightsPassedDuringAStall`. The tenth demands that nothing is sent |
| The wait for an overdue gate | `HandoffTest.AGateThatStallsBrieflyIsNotGivenUp` |
| A broken flight counts one packet | Four of `LateWatch.*`, both ways |
| Another tap refuses the watch | `Fleet.ATapThatHasPassedTheEndOfAFlightRefusesItsWatch` |
| The checker's 100 ms | `Fleet.ATagThatWaitedThroughAStallOfTheDaemonIsHandedOn` |
| `is_outpaced` | `LateWatchTest.StaysPlainIfTheDecoyIsNearerThanTheRelay` |

## Seen on the way

300 runs from seed 635000 at cf824f7e, with all faults and `--tap-stalls 40 0.3 --relay-stalls 40 0.3 --backplane-ms 8`, had no violation of P1.
Two runs (635066 and 635129) had "a stream failed though its relay did not", after 45 s. They had two handoffs and none, and have none without stalls or faults either, so their decoys are probably all too near, as in bug 6221.
Three flows showed "an IP ID that no loss explains", and one plain flow got no page with no clause to name. Those were not traced.

The 200 runs with wardens had 291 take-backs, and showed [bug 6543](../bugs/open/6543-two-violations-after-a-take-back.md).
