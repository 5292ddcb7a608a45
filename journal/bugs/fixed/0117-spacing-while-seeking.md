# Bug 117: the spacing did not hold while a tunnel was sought

**Found** by an independent tester (a model) that tested the client.

**Showed** with `--spacing 2000` as gaps of 0.4 to 1.2 s at the start and after a relay's restart.

**Cause.** The spacing was kept for each tunnel. The search ignored it, and a doubt cleared it.

**Fix.** It is kept once, for all flows. Tunnels and the search take turns, so that a long spacing starves none.

**Test.** `Client.KeepsItsSpacingWhileItSeeksOrReplacesATunnel`.
