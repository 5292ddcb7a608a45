# Bug 5201: the client deleted the user's own files

**Found by** a tester (a model), in 0.6.0.

**How it showed.** With `--state` on a folder of the user's, the first start deleted all of `profiles/`. "Erase everything" also took `earlier/`, `addresses.backup` and `spent.sqlite`.

**Cause.** Three places guessed what was the client's: two by `remove_all`, and one by taking any ending of six letters for a draft's.

**Fix.** One function, `is_clients`, decides for every deletion and listing. It knows the exact names. For `addresses`, `decoys` and `spent`, which people use too, the content decides, and a first start refuses a folder in which the user has such a file. Drafts now end in `.draft-XXXXXX`.

**Cost.** A draft that 0.6.0 left in a power cut has only six random characters. It is erased unless they look like a word or a date, which about 2% do, and 9% on Windows.

**Tests.** `NeitherAStartNorAWipeTakesAFileOfTheUsers`, `AUsersFileWithANameThatItNeedsIsNeitherOverwrittenNorWiped`, `AWipeLeavesNothingOfAClientsNorOfItsPowerCuts`
