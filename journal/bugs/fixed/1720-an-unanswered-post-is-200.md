# Bug 1720: by `http://`, a POST that got no answer was "200 OK" in Chromium

**Found by** a tester (a model), on the running programs.

**How it showed.** A page on Windows or on another machine posted 20 KB, and the site closed without a word. `fetch()` gave status 200 and the body `H`, 8 of 8.

**Cause.** The proxy sends an answer's first bytes ahead, to learn whether a program is still there (bug 1202). It then passed the site's close on as it was (bug 1328), and Chromium took the byte for HTTP/0.9.

**Fix.** An answer that the proxy has begun is completed as a 520.

**Test.** `test_so_is_none_at_all_once_the_program_has_had_a_first_byte`.
