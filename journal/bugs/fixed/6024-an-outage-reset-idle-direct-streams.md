# Bug 6024: a three-minute outage reset idle direct streams

**Found by** a tester (a model), in 0.6.0.

**How it showed.** After 200 s with no network, a direct stream was reset, while plain TCP and the tunnel's stream went on.

**Cause.** The site's socket gave up its probes after two minutes, as is right only for a program on the same machine.

**Fix.** It probes for as long as a relay does, 17 minutes. Like a relay, it writes nothing behind unanswered probes, which Linux would count against bytes that find no route.

**Cost.** A direct site that has vanished is noticed after 18 minutes, and not 3. After an outage, waiting bytes may leave up to 11 s late.

**Test.** `test_a_silent_site_is_probed_for_longer_than_an_outage`, `SendsNothingBehindUnansweredProbes`
