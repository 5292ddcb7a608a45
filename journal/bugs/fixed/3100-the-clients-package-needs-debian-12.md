# Bug 3100: the client's package cannot be installed on Debian 13 (fixed)

**Found by** a tester (a model) of 5b999a08.

**How it showed.** The only client for x86-64 Linux was a package that needs Debian 12's Abseil, fmt and spdlog.

**Fix.** `./run package --all` also makes a static client for x86-64. The Debian package is still for Debian 12 alone. See [embedded-client.md](../../decisions/embedded-client.md).

**Test.** `tests/devices/check_package.py` loads a page through it in an empty root.
