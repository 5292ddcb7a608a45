# Bug 2044: the check refuses a sound CUBIC site without SACK

**Found** by a tester (a model), on the real programs.

**Showed** on all 6 lab sites with `tcp_sack=0`, which 0.5.0 passes. The fix of bug 1457 caused it.

**Cause.** `require_prompt_repeat` sends three ACKs, and the server repeats only at the fourth. It probably takes the first for a window update. So the tests of bugs 1457 and 1864, which expect only refusals, prove little.

**Fix.** Linux takes the first report for a window update, since it is the first packet after the hello. The check sends four, and allows only two new segments beside the repeat.

**Test.** `test_a_server_without_sack_is_judged`, with CUBIC and with Reno. The tests of bugs 1457 and 1864 still pass.
