# Bug 3100: the client's package cannot be installed on Debian 13 (open)

**Found by** a tester (a model) of 5b999a08.

**How it shows.** The client's package cannot be installed on Debian 13.

**Cause.** It links Debian 12's libraries. A static client would not.

**Tried.** Nothing yet. **Test.** None yet.
