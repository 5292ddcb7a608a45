# Bug 1864: a stall let Reno without SACK pass for CUBIC

**Found** by a developer (a model), when the test of [bug 1457](1457-no-sack-and-reordering.md) failed once on an overloaded machine, whose simulated link ran up to 262 ms late.

**Cause.** The check asks whether three duplicate ACKs draw a repeat. After a stall the server's timer repeats the segment, and that counted.

**Fix.** A try counts only if it has ended well before that timer can fire.

**Cost.** On a busy machine a server without SACK may need more of its eight tries.

**Test.** `test_a_server_without_sack_that_remembers_reordering_is_not_judged`, with a stall of 400 ms at that point.
