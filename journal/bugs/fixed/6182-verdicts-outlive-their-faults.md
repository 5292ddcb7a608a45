# Bug 6182: three more verdicts outlive their faults (fixed)

**Found by** a developer (a model), with the property test of [verdicts.md](../../decisions/verdicts.md).

**How it showed.** Two minutes after a fault had ended, a download of 3 s took 7 to 11 s, or was not whole after a minute.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A decoy whose round trip had been 1.5 s for a while was never chosen again, and so never measured | After a minute without a flow, a round trip of over twice the least is forgotten. The least counts as 250 ms at most |
| An outage left a decoy's turn on an address that never works, such as IPv6 where there is none. Minutes later that failure ended the round, and the decoy was rested. After a long outage the client also seemed to space its flows as after a ban, which that late failure would explain | An outage's end gives the turn back to the address that last met a station. A round is forgotten after a minute without a flow |
| A decoy rested for up to 8.5 minutes, even if it had worked or if only its handshakes had failed | Those rest for 64 s at most |

**Cost.** A decoy that has worked and has since left the taps costs one plain visit a minute while the client wants its room, where that fell to one in 8.5 minutes. A blocked one gets a handshake as often.

**Tests.** `Recovery.*`, `RecoveryFrom.*` and `AssessmentTest.NoDecoyRestsForTwoMinutes`.
