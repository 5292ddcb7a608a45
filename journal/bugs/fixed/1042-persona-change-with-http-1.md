# Bug 1042: a persona that did not fit a profile of HTTP/1.1 was accepted

**Found** by a tester (a model), on the programs of 0.5.0.

**Showed** after `set station persona chromium`, for sites that were learned with curl. 29 of 30 requests were curl's, behind Chromium's hello.

**Cause.** A profile was tried against the persona only by its HTTP/2 settings.

**Fix.** A change from a browser to another program, or back, needs a new profile for every listed site. [Bug 1157](1157-profile-does-not-name-its-program.md) is what remains.

**Cost.** A station that has made this mistake cannot just set the persona back, and must learn its sites again.

**Test.** `tests/operator/test_refractctl.py`: `test_a_new_persona_needs_new_profiles_of_http_1_too`.
