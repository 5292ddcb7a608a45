# Bug 5701: `RefractHandoffsFall` never fired at Prometheus's default interval

**Found by** a tester (a model), with a real Prometheus.

**How it showed.** Six minutes after the last handoff the alert was not even pending.

**Cause.** A rate over one minute needs two samples in it. The test's samples fell exactly on both ends. `RefractFleetFilesDiffer` had the same window.

**Fix.** Both take four minutes. Three of the tester's leads were mended with it. The alert ended after a day with no handoff, and now also compares with two weeks. `RefractDecoyIsAbandoned` ended when relays restarted, since they left out a count of zero. `RefractClaimsSlow` had no bucket at its 4 ms. The package now also reloads systemd's units, which has no test.

**Cost.** Both alerts come some minutes later than they did with frequent scrapes. A relay has two series for every listed decoy.

**Test.** `tests/operator/test_alerts.py` has a case for every alert, with a sample every 61 s, and restarts.
