# Bug 1781: on Windows a held reset swallowed a program's writes

**Found by** a developer (a model), by reading, and then under Wine.

**How it showed.** A relay was cut off. After 5 s a program wrote and closed with no error, and nothing arrived. On Linux that write fails.

**Cause.** Every reset waited 3 s for its program to read ([bug 825](0825-last-bytes-before-a-reset-on-windows.md)), even on a stream that had long been quiet.

**Fix.** The 3 s run from when the last bytes were seen to have arrived.

**Cost.** Three more system calls whenever a stream falls quiet, and in each second for which its reader stalls. A reset just behind bytes is still held.

**Test.** `test_a_reset_is_held_back_only_for_bytes_that_have_just_arrived`, under Wine. What is left fails as expected in `test_a_write_fails_after_a_reset_just_behind_bytes`.
