# Bug 2044: the check refuses a sound CUBIC site without SACK (open)

**Found** by a tester (a model), on the real programs.

**Showed** on all 6 lab sites with `tcp_sack=0`, which 0.5.0 passes. The fix of bug 1457 caused it.

**Cause.** `require_prompt_repeat` sends three ACKs, and the server repeats only at the fourth. It probably takes the first for a window update. So the tests of bugs 1457 and 1864, which expect only refusals, prove little.

**Fix.** None has been tried. A fourth report alone could pass Reno with a reordering of 4, on a server that counts the first. A fix should also allow only two new segments before the repeat.

**Test.** None yet.
