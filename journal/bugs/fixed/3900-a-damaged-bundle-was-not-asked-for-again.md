# Bug 3900: a damaged bundle was not asked for again (fixed)

**Found** when a new forecast changed which visits a test's client played.

**How it showed.** A client that had completed a bundle from a damaged start refused it, and then kept its old bundle until a program next used it.

**Cause.** It asked again only if a flow with room upward happened to be left. The relay's first answers had all come, so nothing ordered one.

**Fix.** The relay counts as not having answered until it has answered the second request.

**Test.** `Refresh.ComesWholeIfThePartThatWasKeptIsDamaged`.
