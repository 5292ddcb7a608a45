# Bug 5907: the decoy table looked healthy while all relays were dead

**Found by** a tester (a model), on the status page.

**How it showed.** After 75 s it said that 100% and 91% were won lately, and that no flow had stayed plain. The banner came late, and also showed for a healthy station whose users were idle.

**Cause.** Flows and handoffs faded alike, so their ratio stood. Only relays' reasons were listed. The banner took any fall for trouble.

**Fix.** The share is of the last minute alone. Taps' tags for which no relay answers are a reason. The banner shows at once if no relay or tap is ready, and for a fall only if there were over 20 users or tags still come.

**Cost.** A censor who blocks a station of under 20 users draws no banner.

**Test.** `tests/operator/test_status_page.py`.
