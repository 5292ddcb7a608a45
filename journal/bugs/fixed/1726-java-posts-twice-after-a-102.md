# Bug 1726: by `http://`, Java posted twice after a 102 and a reset

**Found by** a tester (a model), on the running programs.

**How it showed.** A site took a POST, said `102 Processing`, and reset. `HttpURLConnection` posted again, 6 of 6, and by SOCKS never.

**Cause.** The proxy passes every interim answer as a 100, after which Java counts a request as unanswered.

**Fix.** If the site ends with no final answer after one that was changed so, the program gets a 520.

**Test.** `test_so_is_a_reset_after_an_interim_answer_that_became_a_100`.
