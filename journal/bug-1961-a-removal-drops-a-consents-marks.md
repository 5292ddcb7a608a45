# Bug 1961: `decoy remove` takes an ended consent's marks out of the bundle (open)

**Found by** a tester (a model), at 4b0cb737.

**How it showed.** It did so in 2 of 2 runs with another site listed. By reading, a user who missed the bundle in between keeps the starter of POSTs.

**Cause.** By reading, `marks_of_ended_consents` looks only at unlisted sites.

**Fix.** None has been tried.

**Test.** None yet.
