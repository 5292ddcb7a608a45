# Bug 112: a bundle without roots was refused without a word

**Found** by an independent tester (a model) that tested the client.

**Showed** once the operator cleared `roots`: a running client took no newer bundle, and was locked out at the next change of key.

**Cause.** The system's roots were read only if the first bundle had none. A later one got an empty trust store, and the error was swallowed.

**Fix.** The core asks its host for the roots when it needs them, and reports every bundle that it cannot use.

**Tests.** `RefreshTest.MayGoBackToTheSystemsRoots` and `OneThatCannotBeUsedIsNamed`.
