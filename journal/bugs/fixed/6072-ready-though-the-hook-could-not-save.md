# Bug 6072: a warden was ready though its hook could not save (fixed)

**Found by** a tester (a model), on the hook as [rewritten](../../decisions/hook-without-configure.md). No release had it.

**How it showed.** The included file was in a folder that the hook's unit makes read-only. The warden said `ready`, and then could not hold a dead link.

**Cause.** The hook wrote only when the text changed, and a failed write went only to its log.

**Fix.** A failed write is a remark until one succeeds. The survey also tries a nameless copy every 5 s, which finds a disk that goes bad later. The hook keeps running, since it can still take a link back.

**Cost.** A disk that goes bad is named within about 15 s, and not at once.

**Test.** `test_a_hook_that_could_not_save_a_closing_says_so_before_any_fault`.
