# Bug 960: the device held 512 connections, not 2,048

**Found** by a tester (a model). The 513th waited for 45 s, and was then refused.

**Cause.** A tunnel held 512 streams, at the client and by the relay's default.

**Fix.** The client adds the device's share to its tunnel's 512, and the default of `streams_per_tunnel` is their sum. A proxy alone keeps 512, so its further streams still wait, whatever the relay's release.

**Cost.** Each stream has 32 KiB of its own each way, so one tunnel can pin 160 MiB at a relay in place of 32. A relay that is short of memory still refuses heavy users' streams first.
A relay does not announce its limit. Under a lower one, the device's further connections are refused at once.

**Test.** `test_the_device_holds_as_many_connections_as_it_should_and_refuses_the_next`.
