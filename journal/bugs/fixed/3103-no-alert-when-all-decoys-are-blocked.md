# Bug 3103: no alert when all decoys were blocked

**Found by** a tester (a model) of 5b999a08.

**Showed** as a green status page and no alert, while a censor blocked every decoy.

**Cause.** Status and alerts judged the nodes, and not what users got. `status --decoys` has only lifetime totals.

**Fix.** Alerts compare handoffs, users and each decoy's flows with their own past, since no fixed rate suits every station. The live page shows the same fall, and each busy decoy's last minute. An outage that lasts for most of a day becomes the mean, and its alert then ends.

**Test.** `test_each_trouble_fires_its_own_alerts_and_no_other`.
