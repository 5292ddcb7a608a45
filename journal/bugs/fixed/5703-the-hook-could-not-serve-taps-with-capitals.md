# Bug 5703: the hook could not serve taps whose names have capitals (fixed)

**Found by** a tester (a model), on the unchanged programs.

**How it showed.** With taps `FRA1` and `AMS1`, both links' filters got the same name, and the hook did not know the names that the warden asked for.

**Cause.** The fleet file's names are read in lower case, and the hook's were not.

**Fix.** The hook lowers them too, and refuses two that would share a filter.

**Cost.** None.

**Test.** `test_capitals_and_a_windows_editor_change_nothing`.
