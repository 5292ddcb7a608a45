# Bug 11: refracted flows die under a tap's fault that ordinary flows outlive

**Found** by the project's own promise check, and counted again by an independent tester (a model).

**Showed** as 87 of 647 refracted flows reset, against 0 of 859 ordinary ones, while four taps were cut off or wiped in turn. Their streams go on over other flows,
but a censor who sees the fault can tell the two kinds apart.

**Cause.** The gate alone knows who may speak on a flow. If it is wiped, or parted from the owner for 2 s, nobody can know whether a successor has spoken.
These are the clauses `gate-wiped`, `cut-off` and `no-successor`.

**Open.** [dead-flows.md](dead-flows.md) has the repairs that were built. They sent packets that no decoy sends. Moving the gate needs a quorum of taps, and the new one lacks the link header.
No new attempt was made.

**Test.** `test_refracted_flows_outlive_a_fault_of_their_tap` in `tests/sim/test_campaigns.py`, a strict expected failure.
