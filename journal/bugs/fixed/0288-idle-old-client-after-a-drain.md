# Bug 288: after a drain and a restart, an idle 0.3.0 client's next stream failed

**Found** by an independent tester (a model) that tested the operator's tools.

**Showed** once for each such client, as SOCKS code 3, after every procedure that restarts a relay.

**Cause.** That client trusts an idle tunnel for 120 s, and cannot move a stream to another. The drain did not wait for it.

**Fix.** A relay counts the tunnels of clients that give no notices, as `bound_tunnels`, and `drain` waits for them to lapse. Bug 185 had rejected a wait for all tunnels, which would slow every drain.

**Cost.** A drain takes up to 150 s longer while such clients use the relay.

**Test.** `SessionTest.OnlyTheTunnelOfAClientThatGivesNoNoticesHoldsUpADrainUntilItLapses` for the count. Only the tester's script has an old client to show the wait.
