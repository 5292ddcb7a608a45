# Bug 3968: a plain flow idled for longer than its recorded visit (open)

**Found by** the promise check, as one `broken_fallback` in a second run of `lasting` 910039.

**How it showed.** A flow to `desktop` stayed plain, and got its answers. By its script the server closes after a pause of 42 s. The real one did not, so the client closed the flow itself after 73 s of idling, and the decoy answered that normally.

**Cause.** Why that visit has a close after 42 s is not traced. If the site never closes so soon, a refracted flow with that visit would differ from a plain one.

**Test.** None. `./run bench promises --again` has the seed.
