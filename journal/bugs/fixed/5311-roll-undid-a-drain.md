# Bug 5311: `roll` undid a `drain` that was given meanwhile

**Found by** a tester (a model), who followed the guides on the real programs.

**How it showed.** A relay that had been called idle was put back in service.

**Cause.** The roll went by the fleet file as it was at its start.

**Fix.** The note says which drains are the roll's. The operator's `drain` takes one over, and the roll reads the note again under the lock of the change that resumes.

**Test.** `Roll.KeepsADrainThatTheOperatorGivesMeanwhile`.
