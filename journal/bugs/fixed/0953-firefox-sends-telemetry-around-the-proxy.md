# Bug 953: Firefox sent telemetry around the proxy

**Found** by a tester (a model). With Mozilla's defaults, each exit made a plain lookup and a direct connection.

**Cause.** Firefox's helper programs know nothing of its profile's proxy. Our test ran Debian's defaults, and killed the browser.

**Fix.** Telemetry and the crash reporter are off. For any other helper, the environment names the proxy and tells glibc's resolver to make no attempt. That also ends Firefox's lookup of the machine's own name.
A network namespace would hold any program. It was not built, since some distributions deny one to unprivileged users.

The profile also kept a history, against the threat model. It now lies in memory and goes with the browser's last process. `--keep-profile` opens the lasting one.

**Cost.** By default no login or cache outlasts the browser, so it fetches more. Each call of the script starts another browser.

**What failed.** The first test waited for a beacon that the page sent as it was left. Firefox dropped it in 3 of 9 runs, so the test opens further tabs instead.

**Test.** `test_a_browser_uses_only_the_proxy_and_leaves_no_history[firefox]`.
