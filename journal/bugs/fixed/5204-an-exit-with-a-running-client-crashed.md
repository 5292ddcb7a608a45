# Bug 5204: a program could crash if it exited while its client ran

**Found by** a tester (a model), in 0.6.0.

**How it showed.** A C program returned from `main` without `refract_stop`. 9 of 180 runs died of SIGSEGV.

**Cause.** `exit` destroyed our statics and OpenSSL's under the client's thread.

**Fix.** An exit handler, which runs before OpenSSL's, stops every running client. It calls none of the program's callbacks, since an interpreter may be gone by then. That alone would not do: a static that is first used after the handler was registered is destroyed before it runs. So the two such statics are never destroyed. Telling OpenSSL to skip its clean-up works only if the program has not used it before.

**Cost.** Such an exit takes as long as a stop: a round trip as a rule, and about 3 s with no relay in reach. A program that stops its client in an exit handler of its own may get no last status.

**Test.** `AClientThatRunsAtExitIsStoppedBeforeItsLibrariesAreTornDown`
