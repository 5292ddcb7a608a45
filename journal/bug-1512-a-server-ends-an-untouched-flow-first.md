# Bug 1512: now and then the server ends an untouched flow first (open)

**Found by** CI.

**How it showed.** In `test_an_altered_raced_or_replayed_handshake_gets_what_it_gets_without_a_tag`, the server hung up first on one of 66 untouched flows. The test failed in 2 of 25 runs at 4b3cf2d0; the second message was not kept.
The host had taken 2.0 and 0.6 s from those labs' cores.

**Cause.** Not traced. It is not known whether the flow was ordinary or refracted. If refracted, it is a tell, and the changes to a relay's close (a951e381) are the first suspect.

The test is unchanged.
