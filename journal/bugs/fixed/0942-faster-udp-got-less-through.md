# Bug 942: the faster a program sent UDP, the less arrived

**Found** by an independent tester (a model), on the real programs.

**Showed** with datagrams of 1,200 bytes. Of 100 a second 96 arrived, and of 500 a second about 40.

**Cause.** A visit is bought for a call if it saves enough waiting, counted in seconds. The faster the run, the fewer seconds one visit saves, so past some rate none was worth its price.

**Fix.** A run of over 1 Mbit/s is planned as one of that rate. Of 500 a second, 277 then arrived, in one run.
Counting the waiting in bytes lost on paper: a flood would then buy 25 visits a second.

**Cost.** That run took 14 Mbit/s of visits, where it had taken 2.

**Test.** `CallTest.OneWhoSendsFasterGetsNoLessThrough`.
