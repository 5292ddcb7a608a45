# Bug 921: after an overload an idle relay took no new user

**Found by** a tester (a model), on the unchanged programs of 0.5.0.

**How it showed.** After 25 s short of time or of backplane, a relay refused every new tunnel until it was restarted, and said that it was ready.

**Cause.** The seats' exhaustion was cleared only while the shard rationed, and only if someone was in line.

**Fix.** `Seats` has a mode, and what belongs to one stay in a mode ends with it. With an empty line the seats also grow back to one, since bursts can keep a shard rationing that is mostly idle.

**Test.** `SeatsTest.AfterAnyOverloadTheyReturnToTheirFirstState` and `.BurstsDoNotKeepThemExhaustedThoughNobodyIsInLine`.
