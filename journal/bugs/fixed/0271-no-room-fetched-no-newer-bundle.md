# Bug 271: in `no room` a newer bundle waited for an hour

**Found** by a reviewer (a model), by reading, while fixing bug 250.

**Showed** in the model, for a user who reaches only a site for uploads and keeps asking, when a new bundle lists a site that would serve.

**Cause.** A user who asked often was refused at once, and so never had a tunnel again. One who asked seldom kept the old tunnel alive, in which the bundle waited behind profiles that are not worth their price.

**Fix.** While programs ask, streams get their 5 s at least every ten minutes. A tunnel that is older than that and has no stream is replaced, and a new one fetches the bundle first.

**Cost.** A new tunnel every ten minutes, while programs ask in that state.

**Test.** `ScarceRoom.ANewerBundleReachesAUserWhoKeepsAsking`.
