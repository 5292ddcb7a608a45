# Bug 1920: the demo failed on a bare Debian 12

**Found by** a model, in a root from `debootstrap --variant=minbase`.

**How it showed.** `./run demo` ended with `No such file or directory: 'openssl'`.

**Cause.** The lab runs that program, and nothing installed it. Most machines have it for their certificates.

**Fix.** It is in the list of packages.

**Test.** None in CI, whose machine has the program. The demo then passed in that root, once it had the `/etc/hosts` that an installer writes.
