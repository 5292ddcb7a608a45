# Bug 6032: with a private TMPDIR, `refract-device up` started no client

**Found by** a tester (a model), in 0.6.0.

**How it showed.** The client could not read its copy of the bundle.

**Cause.** The copy lay below root's `TMPDIR`, which had the mode 700.

**Fix.** It is made in `/tmp`.

**Cost.** None.

**Test.** `test_a_direct_name_with_no_dot_is_found_behind_a_dns_service` starts its client so
