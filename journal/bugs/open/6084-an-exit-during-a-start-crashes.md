# Bug 6084: a program can crash if it exits while another thread is in `refract_start`

**Found by** a tester (a model), as the rest of 5204. 0.6.0 has it too.

**How it shows.** A worker thread starts the client, and `main` returns within 30 ms. In 10 of 150 runs the program ended with SIGSEGV or SIGABRT. If it joined the worker first, none did.

**Cause,** by the tester's reading of three cores. OpenSSL's random generator is used after its teardown. `StopAtExit` is the last member of `refract_client`, so the client is listed only after the start has done its work.

**Left to try.** Register before that work, and let `stop_all` wait for starts under way and refuse later ones. No fix has been tried.

**Test.** None yet. It is a race of a few milliseconds, so a strict expected failure must stage it.
