# Bug 11: refracted flows die under a tap's fault that ordinary flows outlive (partly fixed)

**Found** by the project's own promise check, and counted again by an independent tester (a model).

**Showed** as 87 of 647 refracted flows reset, against 0 of 859 ordinary ones, while four taps were cut off or wiped in turn. Their streams go on over other flows,
but a censor who sees the fault can tell the two kinds apart.

**Cause.** The gate alone knows who may speak on a flow. If it is wiped, or parted from the owner for 2 s, nobody can know whether a successor has spoken.
These are the clauses `gate-wiped`, `cut-off` and `no-successor`.

Worse, a dead flow only answers. A client that merely waited for bytes drew no reset, and heard nothing until it gave up after 30 s.

**Fix.** An owner gave its flows up after 2 s so that their clients would get an answer. That helps only a client that asks, and safety never needed it: the gate's epoch decides who is heard. So an owner now gives a flow up
only when a tap reports that its client tries again or leaves. The others wait, and resend within 2 s of the gate's return. A lost link is the same case, and the pong reports it, where the gate used to refuse each Emit.

Under every kind of fault (`refract-sim --seed 101 --runs 200`, about 52,000 handoffs), flows that stalled after their gate had lost its link fell from 107 to 1. Deaths by `gate-unreachable` fell from 400 to 210,
and by `cut-off` from 366 to 236. The one that was left had been released for a try that had crossed its answer just as the link failed. Only tries from the last second count now.
The next 107,608 handoffs (`--seed 1000 --runs 400`) had no such stall, but two flaws of the fix. A client deep in its backoff waited 11 s more, as the try that ended its flow drew nothing; the owner now answers that very try.
And one resend after the gate's return was lost, with the next 19 s off; the backoff now ends too. The next 78,421 (`--seed 2000 --runs 300`) had no violation and no flaw.

The simulator's judge blamed a stall on the first fault that could have killed the flow. A flow that outlives a lost link and is still owned when its gate is wiped is now put down to the wipe.

**Still open.** A flow whose client asks meanwhile is reset, and so is every flow of a wiped gate. One whose gate stays away for 30 s is silent until its client gives up. All of them stall where ordinary flows do not.

- To wait for the gate in every case leaves a client's tries unanswered for as long, which the fault model forbids after 7 s.
- A wiped gate could take a flow back from its owner. [dead-flows.md](../../decisions/dead-flows.md) has that repair, which sent packets that no decoy sends.
- To move the gate, a successor would need a second tap's consent and the move that of every other tap. The new gate lacks the link header until the client sends through it, and a waiting client does not. That was not built.

**Cost.** A client that asks after its gate has been away for 2 s is reset at its second try, not its first. A stalled flow's tunnel data moves after two timeouts, as under a censor's freeze.

**Test.** `AbsentGate.*`, and `test_no_client_waits_in_vain_when_its_gate_loses_its_link`. `test_refracted_flows_outlive_a_fault_of_their_tap` is still a strict expected failure.
